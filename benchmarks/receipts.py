#!/usr/bin/env python3
"""Measure aggregators on a PostgreSQL server that this script starts in a temporary directory.

shared: one gateway sends 200 batches/s to eight aggregators, with one database or with eight.
failing-row: 20 gateways send to one aggregator, with and without a row that always fails.
retry-cpu: the same without the 20 gateways, so that only the retries use the CPU.
takeover, writes, starts: the cases of pullwire-receipt-benchmark, on PostgreSQL.
"""

import argparse
import contextlib
import itertools
import os
import shutil
import subprocess
import tempfile
from collections.abc import Iterator
from pathlib import Path

# The server refuses to run as root.
SERVER_USER = "nobody" if os.geteuid() == 0 else None


class Server:
    """Has the default settings, `fsync` included, and listens on a Unix socket and on `host`."""

    def __init__(self, directory: Path) -> None:
        self.directory = directory
        self.program_directory = max(Path("/usr/lib/postgresql").glob("*/bin"))
        self.database_numbers = itertools.count()
        # A loopback address, or empty for none.
        self.host = ""

    def run_program(self, name: str, *arguments: str) -> None:
        command: list[str | Path] = [self.program_directory / name, *arguments]
        output = subprocess.DEVNULL
        subprocess.run(command, cwd=self.directory, user=SERVER_USER, stdout=output, check=True)

    def start_process(self) -> None:
        options = f"--options=-k {self.directory} --listen_addresses='{self.host}'"
        self.run_program("pg_ctl", "--pgdata=data", "--log=log", options, "start")

    def stop_process(self) -> None:
        if (self.directory / "data/postmaster.pid").exists():
            self.run_program("pg_ctl", "--pgdata=data", "--mode=immediate", "stop")

    def create_database(self) -> str:
        name = f"ledger{next(self.database_numbers)}"
        self.run_program("createdb", f"--host={self.directory}", "--username=test", name)
        return f"host={self.directory} user=test dbname={name}"

    def read_cpu_seconds(self) -> float:
        """Includes the server's processes that have ended."""
        server_id = (self.directory / "data/postmaster.pid").read_text().split()[0]
        children = Path(f"/proc/{server_id}/task/{server_id}/children").read_text().split()
        tick_count = 0
        for process_id in [*children, server_id]:
            with contextlib.suppress(OSError):
                fields = Path(f"/proc/{process_id}/stat").read_text().rpartition(")")[2].split()
                tick_count += sum(map(int, fields[11:15]))
        return tick_count / os.sysconf("SC_CLK_TCK")


@contextlib.contextmanager
def create_server() -> Iterator[Server]:
    """Yields a server without data."""
    with tempfile.TemporaryDirectory() as directory:
        if SERVER_USER:
            shutil.chown(directory, SERVER_USER)
        server = Server(Path(directory))
        try:
            yield server
        finally:
            server.stop_process()


@contextlib.contextmanager
def start_server(host: str = "") -> Iterator[Server]:
    with create_server() as server:
        server.host = host
        server.run_program("initdb", "--pgdata=data", "--username=test", "--auth=trust")
        server.start_process()
        yield server


def list_runs(server: Server, arguments: argparse.Namespace) -> dict[str, list[str]]:
    """Returns the benchmark's arguments for each variant, with new databases."""
    load = ["load", str(arguments.seconds)]
    if arguments.case == "shared":
        load += ["1", "200", "0"]
        return {
            "one database": load + [server.create_database()] * 8,
            "eight databases": load + [server.create_database() for _ in range(8)],
        }
    if arguments.case in ("failing-row", "retry-cpu"):
        load += ["20" if arguments.case == "failing-row" else "0", "50"]
        return {f"{count} failing": [*load, count, server.create_database()] for count in "01"}
    store = f"postgres:{server.create_database()}"
    if arguments.case == "starts":
        return {
            "starts": [
                "starts",
                str(arguments.starts),
                store,
                tempfile.mkdtemp(dir=server.directory),
            ]
        }
    return {arguments.case: [arguments.case, store]}


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawTextHelpFormatter
    )
    cases = ["shared", "failing-row", "retry-cpu", "takeover", "writes", "starts"]
    parser.add_argument("case", choices=cases)
    parser.add_argument("--trials", type=int, default=3)
    parser.add_argument("--seconds", type=int, default=20)
    parser.add_argument("--starts", type=int, default=100_000)
    parser.add_argument("--bin-directory", type=Path, default=Path("build/release/bin"))
    arguments = parser.parse_args()
    program = arguments.bin_directory / "pullwire-receipt-benchmark"
    with start_server() as server:
        for _ in range(arguments.trials):
            for name, run_arguments in list_runs(server, arguments).items():
                cpu_seconds = server.read_cpu_seconds()
                output = subprocess.check_output([program, *run_arguments], text=True).strip()
                cpu_seconds = server.read_cpu_seconds() - cpu_seconds
                print(f"{name}: {output}, server CPU {cpu_seconds:.2f} s", flush=True)


if __name__ == "__main__":
    main()
