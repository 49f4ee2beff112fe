#!/usr/bin/env python3
"""Time the ledger examples through a failover to a synchronous PostgreSQL replica, and check them.

The script starts both servers, stops the primary without a checkpoint, and promotes the replica.
"""

import argparse
import contextlib
import subprocess
import sys
import time
from pathlib import Path

from receipts import Server, create_server, start_server

CHECKER = Path(__file__).resolve().parents[1] / "examples/ledger/check_ledger.py"
GATEWAY_NAMES = [f"gw{index}" for index in range(10)]
BATCH_COUNT = 600
BATCHES_PER_SECOND = 50


def start_replica(primary: Server, replica: Server) -> None:
    source = [f"--host={primary.directory}", "--username=test"]
    replica.run_program(
        "pg_basebackup", *source, "--pgdata=data", "--write-recovery-conf", "--checkpoint=fast"
    )
    replica.start_process()
    commands = ["ALTER SYSTEM SET synchronous_standby_names = '*'", "SELECT pg_reload_conf()"]
    primary.run_program("psql", *source, "postgres", *(f"--command={text}" for text in commands))


def run_trial(bin_directory: Path, stack: contextlib.ExitStack) -> None:
    primary, replica = stack.enter_context(start_server()), stack.enter_context(create_server())
    start_replica(primary, replica)
    directory = primary.directory
    database = f"host={primary.directory},{replica.directory} user=test dbname=postgres"
    for command in (["ca"], ["issue", "agg", *GATEWAY_NAMES]):
        program: list[str | Path] = [bin_directory / "pullwire", "cert", *command]
        subprocess.run(program, cwd=directory, check=True, capture_output=True)

    def start_program(program: str, name: str, *arguments: str) -> subprocess.Popen[bytes]:
        files = [f"pki/{name}/{file}.pem" for file in ("certificate", "private_key", "authority")]
        command: list[str | Path] = [bin_directory / program, *files, *arguments]
        with (directory / f"{name}.out").open("w") as output:
            process = subprocess.Popen(
                command, cwd=directory, stdout=output, stderr=subprocess.DEVNULL
            )
        stack.enter_context(process)
        stack.callback(process.kill)
        return process

    def wait_for_output(names: list[str]) -> None:
        paths = [directory / f"{name}.out" for name in names]
        sizes = [path.stat().st_size for path in paths]
        deadline = time.monotonic() + 30
        while any(path.stat().st_size == size for path, size in zip(paths, sizes)):
            if time.monotonic() > deadline:
                sys.exit("a program has printed nothing for 30 s")
            time.sleep(0.005)

    start_program("postgres_aggregator", "agg", "127.0.0.1:0", database)
    wait_for_output(["agg"])
    address = (directory / "agg.out").read_text().strip()
    load = [str(BATCH_COUNT), str(BATCHES_PER_SECOND), "agg", address]
    gateways = [start_program("durable_gateway", name, name, *load) for name in GATEWAY_NAMES]
    time.sleep(4)
    primary.stop_process()
    time.sleep(2)
    replica.run_program("pg_ctl", "--pgdata=data", "--no-wait", "promote")
    start = time.monotonic()
    wait_for_output(GATEWAY_NAMES)
    print(
        f"every gateway had an outcome {time.monotonic() - start:.2f} s after the promotion began",
        flush=True,
    )
    for gateway in gateways:
        gateway.wait(60)
    outputs = [f"{name}.out" for name in GATEWAY_NAMES]
    check: list[str | Path] = [CHECKER, "postgres", database, str(BATCH_COUNT), *outputs]
    subprocess.run(check, cwd=directory, check=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--trials", type=int, default=3)
    parser.add_argument("--bin-directory", type=Path, default=Path("build/release/bin"))
    arguments = parser.parse_args()
    for _ in range(arguments.trials):
        with contextlib.ExitStack() as stack:
            run_trial(arguments.bin_directory.resolve(), stack)


if __name__ == "__main__":
    main()
