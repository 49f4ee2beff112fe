"""A temporary PostgreSQL server on TCP, for the drivers of Go and Java."""

import contextlib
import os
import shutil
import signal
import subprocess
import tempfile
from collections.abc import Iterator
from pathlib import Path

from command_case import PRIVATE_ADDRESS, wait_until

# The server refuses to run as root.
SERVER_USER = "nobody" if os.geteuid() == 0 else None
PROGRAM_DIRECTORY = max(Path("/usr/lib/postgresql").glob("*/bin"))
HOST = PRIVATE_ADDRESS.partition(":")[0]
# Not the default port, which a server of the system may have bound on every address.
PORT = 7532
URL = f"postgres://test@{HOST}:{PORT}/postgres?sslmode=disable"
JDBC_URL = f"jdbc:postgresql://{HOST}:{PORT}/postgres?user=test"
# The server hangs at its start if a sanitizer's runtime is preloaded.
ENVIRONMENT = {name: value for name, value in os.environ.items() if name != "LD_PRELOAD"}


def query_rows(statement: str) -> list[list[str]]:
    output = subprocess.check_output(
        ["psql", "-XAtq", "-F", "\t", "-c", statement, URL], env=ENVIRONMENT, text=True
    )
    return [line.split("\t") for line in output.splitlines()]


@contextlib.contextmanager
def run_server() -> Iterator[None]:
    """The server is at URL. A process can run one at a time."""
    with tempfile.TemporaryDirectory() as directory:
        if SERVER_USER:
            shutil.chown(directory, SERVER_USER)
        options = ["--username=test", "--auth=trust", "--no-locale", "--encoding=UTF8", "--no-sync"]
        subprocess.run(
            [PROGRAM_DIRECTORY / "initdb", "--pgdata=data", "--wal-segsize=1", *options],
            cwd=directory,
            env=ENVIRONMENT,
            user=SERVER_USER,
            stdout=subprocess.DEVNULL,
            check=True,
        )
        options = [f"--listen_addresses={HOST}", f"--port={PORT}", "--unix_socket_directories="]
        options += ["--fsync=off", "--log_min_messages=panic"]
        command = ["setpriv", "--pdeathsig=QUIT", PROGRAM_DIRECTORY / "postgres", "-D", "data"]
        with subprocess.Popen(
            [*command, *options], cwd=directory, env=ENVIRONMENT, user=SERVER_USER
        ) as server:
            try:
                wait_until(
                    lambda: subprocess.call(["pg_isready", "-q", "-d", URL], env=ENVIRONMENT) == 0
                )
                yield
            finally:
                server.send_signal(signal.SIGQUIT)
