"""The processes, disks and links of one audit run."""

import os
import shutil
import signal
import sqlite3
import subprocess
import time
from contextlib import closing, suppress
from dataclasses import dataclass, field
from pathlib import Path
from typing import NamedTuple

from command_case import BIN_DIRECTORY, COMMAND, wait_until
from journal import PROGRESS_TIMEOUT, Journal, ProgressError

MODES = ("memory", "directory", "postgres", "postgres_transaction", "sqlite", "sqlite_transaction")
PATH_COUNT = 2
SEND_BUFFER = 2 << 20
MEMORY_BUDGET = 3 << 20
# Of an outbox that holds more than its send buffer.
OUTBOX_SIZE = 16 << 20
# PostgreSQL refuses to run as root.
NOBODY_ID = 65534
SQLITE_FILE = "receipts/receipts.db"
CREATE_LEDGER = "CREATE TABLE IF NOT EXISTS ledger (tag BIGINT, code BIGINT)"
SELECT_LEDGER = "SELECT tag, code FROM ledger"


@dataclass(eq=False)
class Node:
    """`disk` is a directory of the run, or "memory"."""

    role: str
    name: str
    disk: str
    process: subprocess.Popen[bytes] | None = None
    first_tag: int = 0
    port: int = 0
    is_paused: bool = False
    # The flags of its program, and the aggregators that it leaves out at its next start.
    flags: dict[str, object] = field(default_factory=dict)
    omitted_aggregators: list["Node"] = field(default_factory=list)

    def get_pid(self) -> int:
        assert self.process
        return self.process.pid


class Conditions(NamedTuple):
    up_loss_percent: int = 0
    down_loss_percent: int = 0
    max_delay_ms: int = 0
    damage_percent: int = 0
    reply_loss_percent: int = 0


class Link(NamedTuple):
    gateway: Node
    aggregator: Node
    path_index: int


class Database:
    """A PostgreSQL server on a Unix socket, with its data in `directory`/receipts."""

    def __init__(self, directory: Path, journal: Journal) -> None:
        self.directory, self._journal = directory, journal
        self.connection_string = f"user=audit dbname=postgres host={directory}"
        self._server: subprocess.Popen[bytes] | None = None

    def _start_program(self, name: str, *arguments: str) -> subprocess.Popen[bytes]:
        program = max(Path("/usr/lib/postgresql").glob(f"*/bin/{name}"))
        user = NOBODY_ID if os.geteuid() == 0 else None
        if user is not None:
            os.chown(self.directory, user, -1)
            subprocess.run(["chown", "-R", str(user), self.directory / "receipts"], check=True)
        with (self.directory / "postgres.log").open("a") as log:
            return subprocess.Popen(
                [program, "-D", "receipts", *arguments],
                cwd=self.directory,
                user=user,
                stdout=log,
                stderr=log,
            )

    def start_server(self) -> None:
        if not any((self.directory / "receipts").iterdir()):
            init_options = ("--username=audit", "--auth=trust", "--no-locale", "--no-sync")
            assert self._start_program("initdb", *init_options, "--wal-segsize=1").wait() == 0
        options = (
            "-k",
            str(self.directory),
            "--listen_addresses=",
            "--fsync=off",
            "--client_min_messages=error",
        )
        self._server = self._start_program("postgres", *options)
        wait_until(lambda: self.execute_sql(CREATE_LEDGER).returncode == 0)

    def crash_server(self) -> None:
        if self._server:
            self._server.send_signal(signal.SIGQUIT)
            self._server.wait()
            self._journal.write_record(0, "database_crash")

    def execute_sql(self, statement: str) -> subprocess.CompletedProcess[str]:
        arguments = ["psql", "-XAt", "-F", " ", "-c", statement, self.connection_string]
        return subprocess.run(arguments, capture_output=True, text=True)


class Cluster:
    def __init__(
        self, directory: Path, mode: str, seed: int, previous_bin_directory: Path | None = None
    ) -> None:
        """The programs in `previous_bin_directory` know no flags."""
        self.directory, self.mode, self.seed = directory, mode, seed
        self.journal = Journal(directory / "journal")
        self.database = Database(directory, self.journal) if mode.startswith("postgres") else None
        self.uses_sqlite = mode.startswith("sqlite")
        self.bin_directory = previous_bin_directory or BIN_DIRECTORY
        receipts = "memory" if mode == "memory" else "receipts"
        names = ["agg", "standby"] if self.database or self.uses_sqlite else ["agg"]
        self.aggregators = [Node("aggregator", name, receipts) for name in names]
        self.gateways = [
            Node("gateway", "gw0", "outbox0"),
            Node("gateway", "gw1", "outbox1"),
            Node("gateway", "gw2", "memory"),
        ]
        self.group: Node | None = None
        if not previous_bin_directory:
            self.gateways[1].flags = {"outbox_name": "main", "outbox_size": OUTBOX_SIZE}
            if len(self.aggregators) > 1:
                flags = self.gateways[1].flags | {"group": "group"}
                self.group = Node("gateway", "gw3", "outbox3", flags=flags)
                self.gateways.append(self.group)
        self.clone = Node("gateway", "gw0", "clone")
        # Its certificate has a gateway's name, from a CA that the aggregators do not trust.
        self.impostor = Node("impostor", "gw1", "memory")
        self.senders = [*self.gateways, self.clone, self.impostor]
        self.links = {
            Link(gateway, aggregator, path_index): Conditions()
            for gateway in self.senders
            for aggregator in self.aggregators
            for path_index in range(PATH_COUNT)
        }
        self._relay = Node("relay", "relay", "memory")
        self._ports: dict[Link, str] = {}
        self._start_count = 0

    def start_nodes(self) -> None:
        self.journal.write_record(0, "settings", self.mode, SEND_BUFFER, MEMORY_BUDGET)
        for name in ("receipts", "untrusted"):
            (self.directory / name).mkdir(mode=0o700)
        for directory in (self.directory, self.directory / "untrusted"):
            for arguments in (["ca"], ["issue", "gw0", "gw1", "gw2", "gw3", "agg", "standby"]):
                command = [str(COMMAND), "cert", *arguments]
                subprocess.run(command, cwd=directory, check=True, capture_output=True)
        shutil.copy(self.directory / "pki/gw1/authority.pem", self.directory / "untrusted/pki/gw1")
        ports = self._start_process(self._relay, "audit_relay", self.seed, len(self.links))
        self._ports = dict(zip(self.links, ports))
        if self.database:
            self.database.start_server()
        for node in (*self.aggregators, *self.gateways, self.impostor):
            self.start_node(node)

    def _start_process(self, node: Node, program: str, *arguments: object) -> list[str]:
        """Returns the fields of its `opened` record."""
        index = len(self.journal.records)
        # The shell keeps its pid, and waits until the `started` record is in the journal.
        node.process = subprocess.Popen(
            [
                "sh",
                "-c",
                'read line; exec "$@"',
                "-",
                self.bin_directory / program,
                *map(str, arguments),
                *(f"--{name}={value}" for name, value in node.flags.items()),
            ],
            bufsize=0,
            cwd=self.directory,
            stdin=subprocess.PIPE,
            stdout=self.journal.descriptor,
            stderr=self.journal.descriptor,
        )
        pid = node.get_pid()
        self.journal.write_record(pid, "started", node.role, node.name, node.disk)
        for name, value in node.flags.items():
            self.journal.write_record(pid, "flag", name, value)
        self._write_input(node, "")
        while True:
            record = self.journal.wait_for_record(
                index,
                lambda record: record.pid == pid and record.kind in ("opened", "restarted"),
                f"the start of {node.name}",
            )
            if record.kind == "opened":
                return record.fields
            index = self.journal.records.index(record, index) + 1

    def _write_input(self, node: Node, *fields: object) -> None:
        assert node.process and node.process.stdin
        node.process.stdin.write((" ".join(map(str, fields)) + "\n").encode())

    def _execute_sqlite(self, statement: str) -> list[tuple[int, ...]]:
        with closing(sqlite3.connect(self.directory / SQLITE_FILE)) as connection:
            return connection.execute(statement).fetchall()

    def read_ledger(self) -> list[str]:
        if self.uses_sqlite:
            return [f"{tag} {code}" for tag, code in self._execute_sqlite(SELECT_LEDGER)]
        return self.database.execute_sql(SELECT_LEDGER).stdout.splitlines() if self.database else []

    def _prepare_store(self) -> str:
        """Returns the LOCATION argument of an aggregator."""
        if not self.uses_sqlite:
            return self.database.connection_string if self.database else "receipts"
        # Opening the store needs the write lock, which a paused aggregator may hold.
        for aggregator in self.aggregators:
            self.send_signal(aggregator, signal.SIGCONT)
        if not (self.directory / SQLITE_FILE).exists():
            self._execute_sqlite(CREATE_LEDGER)
        return SQLITE_FILE

    def start_node(self, node: Node, restart_count: int = 0, first_tag: int = 0) -> None:
        """A gateway first starts `restart_count` times, and stores one message each time."""
        if node.process:
            return
        self._start_count += 1
        node.first_tag = first_tag or (self.seed * 1000 + self._start_count) * 1_000_000
        credentials = ("untrusted/pki/" if node is self.impostor else "pki/") + node.name
        arguments: list[object] = [node.first_tag, credentials]
        if node.role == "aggregator":
            arguments += [MEMORY_BUDGET, self.mode, self._prepare_store()]
            address = self._start_process(node, "audit_aggregator", *arguments)[0]
            node.port = int(address.partition(":")[2])
            self.update_relay()
            return
        arguments += [node.disk, SEND_BUFFER, restart_count]
        for aggregator in self.aggregators:
            if aggregator in node.omitted_aggregators:
                continue
            links = [Link(node, aggregator, index) for index in range(PATH_COUNT)]
            arguments += [aggregator.name, *(f"127.0.0.1:{self._ports[link]}" for link in links)]
        self._start_process(node, "audit_gateway", *arguments)

    def update_relay(self) -> None:
        # `close` journals the exit status of a relay that has crashed.
        with suppress(BrokenPipeError):
            for index, (link, conditions) in enumerate(self.links.items()):
                self._write_input(self._relay, index, link.aggregator.port, *conditions)

    def send_signal(self, node: Node, number: int) -> None:
        # A needless SIGCONT can cancel the stop that LeakSanitizer waits for at exit.
        if node.process and (number != signal.SIGCONT or node.is_paused):
            node.process.send_signal(number)
            if number in (signal.SIGSTOP, signal.SIGCONT):
                node.is_paused = number == signal.SIGSTOP

    def stop_node(self, node: Node, number: int = signal.SIGKILL) -> None:
        """Sends the signal `number`, and waits for the process to end."""
        if not node.process:
            return
        node.process.send_signal(number)
        self.send_signal(node, signal.SIGCONT)
        try:
            node.process.communicate(timeout=PROGRESS_TIMEOUT)
        except subprocess.TimeoutExpired:
            raise ProgressError(f"{node.name} did not end after signal {number}") from None
        status = node.process.returncode
        if status != (-number if number == signal.SIGKILL else 0):
            self.journal.write_record(node.get_pid(), "failure", "exit status", status)
        self.journal.write_record(node.get_pid(), "ended")
        node.process, node.port = None, 0
        if node.role == "aggregator":
            self.update_relay()

    def copy_disk(self, source: str | None, destination: str) -> None:
        """Replaces `destination`; without a `source` it is wiped. Nothing may write to either."""
        shutil.rmtree(self.directory / destination, ignore_errors=True)
        if source:
            shutil.copytree(self.directory / source, self.directory / destination)
        else:
            (self.directory / destination).mkdir(mode=0o700)
        self.journal.write_record(0, "copied", source or "empty", destination)

    def wait_for_progress(self, gateways: list[Node], skipped_count: int = 0) -> None:
        """Waits until each of `gateways` has a message delivered that it submits from now on,
        after `skipped_count` others."""
        index, start_time = len(self.journal.records), time.monotonic_ns()
        for gateway in gateways:
            pid, goal = gateway.get_pid(), f"progress of {gateway.name}"
            submission = self.journal.wait_for_record(
                index,
                lambda record: record[1:3] == (pid, "submit") and record.time > start_time,
                goal,
            )
            self.journal.wait_for_record(
                index,
                lambda record: record[1:3] == (pid, "outcome")
                and record.fields[2] == "delivered"
                and int(record.fields[0]) >= int(submission.fields[0]) + skipped_count,
                goal,
            )

    def close(self) -> None:
        for node in (*self.senders, *self.aggregators, self._relay):
            self.stop_node(node)
        if self.database:
            self.database.crash_server()
        self.journal.close()
