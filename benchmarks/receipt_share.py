#!/usr/bin/env python3
"""Measure which share of PostgreSQL's WAL and CPU the receipt log takes beside an indexed ledger.

It runs pullwire-log-benchmark alternately without receipts and with the log, on a server in a
temporary directory with `fsync` on. With --snapshot, it compares the log with and without a
snapshot that stays open for the whole run, as that of pg_dump does.
"""

import argparse
import contextlib
import json
import subprocess
from collections.abc import Iterator
from dataclasses import dataclass
from pathlib import Path

from receipts import Server, start_server

CREATE_LEDGER = """
    CREATE TABLE ledger (worker BIGINT, gateway BIGINT, message_index BIGINT, size BIGINT,
                         digest BIGINT, PRIMARY KEY (worker, gateway, message_index))"""
SETTINGS = {"shared_buffers": "4GB", "max_wal_size": "16GB"}


@dataclass
class Cost:
    """Per message."""

    cpu_us: float
    wal_bytes: float


def run_query(database: str, text: str) -> str:
    command = ["psql", "--no-psqlrc", "--quiet", "--tuples-only", database, "--command", text]
    return subprocess.check_output(command, text=True).strip()


def read_wal_bytes(database: str) -> int:
    return int(run_query(database, "SELECT pg_current_wal_lsn() - '0/0'"))


@contextlib.contextmanager
def hold_snapshot(database: str) -> Iterator[None]:
    command = ["psql", "--no-psqlrc", "--quiet", "--output=/dev/null", database]
    with subprocess.Popen(command, stdin=subprocess.PIPE, text=True) as client:
        print("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1;", file=client.stdin, flush=True)
        yield


def measure_run(server: Server, arguments: argparse.Namespace, variant: str) -> Cost:
    database = server.create_database()
    run_query(database, CREATE_LEDGER)
    run_query(database, "CHECKPOINT")
    command = [
        arguments.bin_directory / "pullwire-log-benchmark",
        database,
        "none" if variant == "none" else "log",
        *map(str, (arguments.members, arguments.rate, arguments.seconds)),
    ]
    wal_bytes, cpu_seconds = read_wal_bytes(database), server.read_cpu_seconds()
    with hold_snapshot(database) if variant == "snapshot" else contextlib.nullcontext():
        result = json.loads(subprocess.check_output(command))
    cost = Cost(
        (server.read_cpu_seconds() - cpu_seconds) * 1e6 / result["rows"],
        (read_wal_bytes(database) - wal_bytes) / result["rows"],
    )
    if int(run_query(database, "SELECT count(*) FROM ledger")) != result["rows"]:
        raise RuntimeError("the ledger lacks rows")
    run_query(database, "DROP TABLE ledger, pullwire_rows")
    print(
        f"{variant}: {result['rows'] / result['seconds']:.0f} rows/s, "
        f"{result['p50_ms']:.1f}/{result['p99_ms']:.1f} ms, "
        f"{cost.cpu_us:.2f} us, {cost.wal_bytes:.0f} B",
        flush=True,
    )
    return cost


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--members", type=int, default=8)
    parser.add_argument("--rate", type=int, default=40_000, help="messages/s for each member")
    parser.add_argument("--seconds", type=int, default=20)
    parser.add_argument("--trials", type=int, default=3)
    parser.add_argument("--snapshot", action="store_true")
    parser.add_argument("--bin-directory", type=Path, default=Path("build/release/bin"))
    arguments = parser.parse_args()
    with start_server() as server:
        database = server.create_database()
        for name, value in SETTINGS.items():
            run_query(database, f"ALTER SYSTEM SET {name} = '{value}'")
        server.run_program("pg_ctl", "--pgdata=data", "--log=log", "restart")
        for _ in range(arguments.trials):
            other = measure_run(server, arguments, "snapshot" if arguments.snapshot else "none")
            log = measure_run(server, arguments, "log")
            if not arguments.snapshot:
                print(
                    f"receipts: {1 - other.cpu_us / log.cpu_us:.0%} of the CPU, "
                    f"{1 - other.wal_bytes / log.wal_bytes:.0%} of the WAL"
                )


if __name__ == "__main__":
    main()
