"""Temporary PostgreSQL servers on TCP."""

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
POOLER_PORT = 7533
POOLER_URL = URL.replace(f":{PORT}/", f":{POOLER_PORT}/")
POOLER_JDBC_URL = JDBC_URL.replace(f":{PORT}/", f":{POOLER_PORT}/")
# With server_round_robin, consecutive transactions of a client get different sessions.
POOLER_CONFIGURATION = f"""
[databases]
* = host={HOST} port={PORT} user=test
[pgbouncer]
listen_addr = {HOST}
listen_port = {POOLER_PORT}
unix_socket_dir =
auth_type = any
pool_mode = transaction
server_round_robin = 1
ignore_startup_parameters = extra_float_digits
"""
# The server hangs at its start if a sanitizer's runtime is preloaded.
ENVIRONMENT = {name: value for name, value in os.environ.items() if name != "LD_PRELOAD"}


def query_rows(statement: str, url: str = URL) -> list[list[str]]:
    output = subprocess.check_output(
        ["psql", "-XAtq", "-F", "\t", "-c", statement, url], env=ENVIRONMENT, text=True
    )
    return [line.split("\t") for line in output.splitlines()]


class Server:
    """Leaving its context kills it, and deletes its files."""

    def __init__(self, port: int = PORT) -> None:
        self.url = URL.replace(f":{PORT}/", f":{port}/")
        self._port = port
        self._directory = tempfile.TemporaryDirectory()
        if SERVER_USER:
            shutil.chown(self._directory.name, SERVER_USER)
        self._daemon = contextlib.ExitStack()

    def __enter__(self) -> "Server":
        return self

    def __exit__(self, *exception: object) -> None:
        self.kill()
        self._directory.cleanup()

    def run_program(self, *arguments: str | Path) -> None:
        """Runs it as the server's user, with the data directory in PGDATA."""
        subprocess.run(
            arguments,
            cwd=self._directory.name,
            env=ENVIRONMENT | {"PGDATA": "data"},
            user=SERVER_USER,
            stdout=subprocess.DEVNULL,
            check=True,
        )

    def create_cluster(self) -> None:
        options = ["--username=test", "--auth=trust", "--no-locale", "--encoding=UTF8", "--no-sync"]
        self.run_program(PROGRAM_DIRECTORY / "initdb", "--wal-segsize=1", *options)

    def start(self) -> None:
        options = [f"--listen_addresses={HOST}", f"--port={self._port}"]
        options += ["--unix_socket_directories=", "--fsync=off", "--log_min_messages=panic"]
        command = [str(PROGRAM_DIRECTORY / "postgres"), "-D", "data", *options]
        self._daemon.enter_context(
            run_daemon(command, self._directory.name, self.url, signal.SIGQUIT)
        )

    def kill(self) -> None:
        self._daemon.close()

    def query_rows(self, statement: str) -> list[list[str]]:
        return query_rows(statement, self.url)


@contextlib.contextmanager
def run_server() -> Iterator[None]:
    """The server is at URL. A process can run one at a time."""
    with Server() as server:
        server.create_cluster()
        server.start()
        yield


@contextlib.contextmanager
def run_pooler() -> Iterator[None]:
    """PgBouncer in transaction mode is at POOLER_URL, in front of the server of run_server."""
    with tempfile.TemporaryDirectory() as directory:
        if SERVER_USER:
            shutil.chown(directory, SERVER_USER)
        Path(directory, "pgbouncer.ini").write_text(POOLER_CONFIGURATION)
        command = ["/usr/sbin/pgbouncer", "--quiet", "pgbouncer.ini"]
        with run_daemon(command, directory, POOLER_URL, signal.SIGKILL):
            yield


@contextlib.contextmanager
def run_daemon(
    command: list[str], directory: str, url: str, stop_signal: signal.Signals
) -> Iterator[None]:
    """Enters the context once `command` accepts connections at `url`."""
    with subprocess.Popen(
        ["setpriv", f"--pdeathsig={stop_signal.name}", *command],
        cwd=directory,
        env=ENVIRONMENT,
        user=SERVER_USER,
    ) as daemon:
        try:
            wait_until(
                lambda: subprocess.call(["pg_isready", "-q", "-d", url], env=ENVIRONMENT) == 0
            )
            yield
        finally:
            daemon.send_signal(stop_signal)
