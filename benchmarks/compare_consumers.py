#!/usr/bin/python3
"""Measures the consumer's CPU time per message, and the database's, through each interface.

One sender saturates one worker, so every batch is full. A consumer program takes CERTIFICATE
PRIVATE_KEY AUTHORITY DATABASE MAX_BATCH_SIZE METHOD SCHEMA STATEMENT, and prints its address.
DATABASE is the URL of a PostgreSQL database, or the absolute path of a SQLite file. Go and Java
support only the former.
"""

import argparse
import itertools
import os
import random
import sqlite3
import statistics
import subprocess
import sys
import tempfile
from contextlib import closing
from ipaddress import IPv4Address
from pathlib import Path
from typing import NamedTuple

from receipts import Server, start_server

SCHEMA = "CREATE TABLE batches (sender TEXT, tag BIGINT, data BYTEA, PRIMARY KEY (sender, tag))"
STATEMENT = "INSERT INTO batches VALUES ($1, $2, $3)"
NO_COMPRESSION = "0"
CREDENTIAL_KINDS = ("certificate", "private_key", "authority")
COUNT_QUERY = "SELECT count(*) FROM batches"
# JDBC needs TCP. Only this process uses the address.
SERVER_HOST = str(IPv4Address("127.128.0.0") + os.getpid())
SOURCE_DIRECTORY = Path(__file__).parent


class Case(NamedTuple):
    database: str
    size: int
    batch_size: int
    interface: str
    method: str


class Benchmark(NamedTuple):
    program_directory: Path
    certificate_directory: Path
    seconds: int

    def list_credentials(self, name: str) -> list[Path]:
        return [self.certificate_directory / name / f"{kind}.pem" for kind in CREDENTIAL_KINDS]


def read_cpu_seconds(process_id: int) -> float:
    fields = Path(f"/proc/{process_id}/stat").read_text().rpartition(")")[2].split()
    return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")


def count_rows(database: str) -> int:
    if database.startswith("/"):
        with closing(sqlite3.connect(database)) as connection:
            return int(connection.execute(COUNT_QUERY).fetchone()[0])
    return int(subprocess.check_output(["psql", "-XAtc", COUNT_QUERY, database]))


def make_java_command(build_directory: Path, source: str) -> list[str]:
    class_path = f"{build_directory}/java/pullwire.jar:/usr/share/java/postgresql.jar"
    return ["java", "-cp", class_path, str(SOURCE_DIRECTORY / source)]


def list_consumer_commands(programs: Path) -> dict[str, list[str]]:
    return {
        "C++": [str(programs / "consumer-peer-cpp")],
        "C": [str(programs / "consumer-peer-c")],
        "Python": [sys.executable, str(SOURCE_DIRECTORY / "consumers/python_consumer.py")],
        "Go": [str(programs / "consumer-peer-go"), "pgx", "insert"],
        "Go with COPY": [str(programs / "consumer-peer-go"), "pgx", "copy"],
        "Go with lib/pq": [str(programs / "consumer-peer-go"), "postgres", "insert"],
        "Java": make_java_command(programs.parent, "consumers/JavaConsumer.java"),
    }


def create_database(server: Server, interface: str) -> tuple[str, str]:
    """Returns its URL for psql, and that for the consumer."""
    location = f"{server.host}/{server.create_database().rpartition('=')[2]}?user=test"
    url = f"postgresql://{location}&sslmode=disable"
    # Without this option, lib/pq prepares each statement in a round trip, and sends BYTEA as text.
    return url, {"Java": f"jdbc:{url}", "Go with lib/pq": f"{url}&binary_parameters=yes"}.get(
        interface, url
    )


def measure_case(benchmark: Benchmark, server: Server, case: Case) -> tuple[float, float, float]:
    """Returns messages per second, and the consumer's and the server's microseconds per message."""
    programs = benchmark.program_directory
    command = list_consumer_commands(programs)[case.interface]
    with tempfile.TemporaryDirectory() as directory:
        database = argument = f"{directory}/db"
        if case.database != "SQLite":
            database, argument = create_database(server, case.interface)
        command += [*map(str, benchmark.list_credentials("receiver")), argument]
        command += [str(case.batch_size), case.method, SCHEMA, STATEMENT]
        with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as consumer:
            try:
                assert consumer.stdout
                address = consumer.stdout.readline().strip()
                sender = [programs / "interface-peer-cpp", *benchmark.list_credentials("sender")]
                starts = read_cpu_seconds(consumer.pid), server.read_cpu_seconds()
                arguments = [str(case.size), address, str(benchmark.seconds), NO_COMPRESSION]
                # The server would spend most of its time on compressing any other payload.
                payload = random.Random(0).randbytes(case.size)
                output = subprocess.check_output([*sender, *arguments], input=payload)
                ends = read_cpu_seconds(consumer.pid), server.read_cpu_seconds()
            finally:
                consumer.kill()
        delivered_count, row_count = int(output), count_rows(database)
    if not 0 < delivered_count <= row_count:
        sys.exit(f"{case}: {delivered_count} messages were delivered, and {row_count} rows stored")
    consumer_time, server_time = ((b - a) * 1e6 / row_count for a, b in zip(starts, ends))
    return delivered_count / benchmark.seconds, consumer_time, server_time


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--build", type=Path, default=Path("build/release"))
    parser.add_argument("--seconds", type=int, default=2)
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--databases", nargs="+", default=["PostgreSQL", "SQLite"])
    parser.add_argument("--sizes", type=int, nargs="+", default=[64])
    parser.add_argument("--batch-sizes", type=int, nargs="+", default=[8, 512])
    parser.add_argument("--interfaces", nargs="+", default=["C++", "C", "Python"])
    parser.add_argument("--methods", nargs="+", default=["execute", "insert_row"])
    options = parser.parse_args()
    os.environ["PYTHONPATH"] = str(options.build / "python")
    axes = options.databases, options.sizes, options.batch_sizes, options.interfaces
    cases = [Case(*values) for values in itertools.product(*axes, options.methods)]
    samples: dict[Case, list[tuple[float, float, float]]] = {case: [] for case in cases}
    with tempfile.TemporaryDirectory() as directory:
        benchmark = Benchmark(options.build / "bin", Path(directory), options.seconds)
        command = [str(benchmark.program_directory / "pullwire"), "cert"]
        for arguments in ["ca"], *(["issue", r, "--role", r] for r in ("sender", "receiver")):
            subprocess.check_output([*command, *arguments, "--directory", directory])
        for _ in range(options.repeats):
            with start_server(SERVER_HOST) as server:
                for case in cases:
                    samples[case].append(measure_case(benchmark, server, case))
    print("| Database | Size | Batch | Interface | Method | Messages/s | Consumer µs | Server µs |")
    print("| --- " * 8 + "|")
    for case, runs in samples.items():
        rates, *times = zip(*runs)
        cells = [f"{statistics.median(t):.1f} ({min(t):.1f} to {max(t):.1f})" for t in times]
        print("|", " | ".join([*map(str, case), f"{statistics.median(rates):,.0f}", *cells]), "|")


if __name__ == "__main__":
    main()
