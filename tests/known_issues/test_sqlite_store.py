"""Known issues of a SQLite store, and of the commands that read it."""

import contextlib
import shutil
import sqlite3
import sys
import threading
import time
from typing import Any

import pullwire
from command_case import TIMEOUT, parse_records, wait_until
from endpoint_case import EndpointCase
from expected_failure import check_known_issue, poll_condition
from pullwire import sql

TRIGGER_SCHEMA = [
    "CREATE TABLE accounts (id INTEGER PRIMARY KEY, merge_count INTEGER)",
    "CREATE TABLE aliases (account INTEGER REFERENCES accounts ON DELETE CASCADE)",
    "CREATE TABLE merges (source INTEGER, target INTEGER)",
    "INSERT INTO accounts VALUES (1, 0), (2, 0)",
    "INSERT INTO aliases VALUES (1)",
    """CREATE TRIGGER merge_accounts AFTER INSERT ON merges BEGIN
       DELETE FROM accounts WHERE id = NEW.source;
       UPDATE accounts SET merge_count = merge_count + 1 WHERE id = NEW.target; END""",
]
CREATE_SCRIPT = """
import sys, pullwire.sql
credentials = pullwire.Credentials.load_files(*sys.argv[1:])
database = pullwire.sql.Sqlite("ledger.db")
pullwire.sql.Consumer(credentials, database=database, listen=["127.0.0.1:0"], apply=print).close(60)
"""
# Each connection in WAL mode holds a shared lock on byte 128 of the -shm file. A process that
# gets that lock exclusively truncates the file, which gives the others SIGBUS.
LOCK_SCRIPT = """
import fcntl
with open("data/ledger.db-shm", "r+b") as file:
    try:
        fcntl.lockf(file, fcntl.LOCK_EX | fcntl.LOCK_NB, 1, 128)
        print("unlocked")
    except OSError:
        print("locked")
"""


class SqliteStoreTest(EndpointCase):
    def open_consumer(self, path: str = "ledger.db", **options: Any) -> sql.Consumer:
        options.setdefault("apply", lambda transaction, messages: None)
        database = sql.Sqlite(self.directory / path)
        credentials = self.load_credentials("agg")
        consumer = sql.Consumer(credentials, database=database, listen=[self.address], **options)
        self.addCleanup(consumer.close, TIMEOUT)
        return consumer

    def list_fleet(self, path: str = "ledger.db") -> list[dict[str, Any]]:
        return parse_records(
            self.run_command("fleet", "--json", f"--database=sqlite:{path}").stdout
        )

    def test_copy_in_consumer_process_drops_locks(self) -> None:
        (self.directory / "data").mkdir()
        self.open_consumer("data/ledger.db")
        self.assertEqual(self.run_program(sys.executable, "-c", LOCK_SCRIPT).stdout, "locked\n")
        shutil.copytree(self.directory / "data", self.directory / "backup")
        check_known_issue(
            self.run_program(sys.executable, "-c", LOCK_SCRIPT).stdout == "locked\n",
            "another process may truncate the -shm file that the consumer has mapped",
        )

    def test_trigger_is_refused_as_replace(self) -> None:
        errors = []
        self.open_consumer(
            schema=TRIGGER_SCHEMA,
            apply=lambda transaction, _: transaction.execute("INSERT INTO merges VALUES (1, 2)"),
            on_failure=lambda message, error: errors.append(str(error)),
        )
        sender = self.open_sender()
        sender.connect("agg", [self.address]).send(b"x")
        wait_until(lambda: errors or sender.poll_completions(0))
        check_known_issue(not errors, f"the valid message fails: {errors[:1]}")

    def test_listing_changes_backup(self) -> None:
        # In another process, so that this one keeps no descriptor of the original file.
        self.run_program(sys.executable, "-c", CREATE_SCRIPT, *self.list_pem_files("agg"))
        original_path, backup_path = self.directory / "ledger.db", self.directory / "backup.db"
        with (
            contextlib.closing(sqlite3.connect(original_path)) as original,
            contextlib.closing(sqlite3.connect(backup_path)) as backup,
        ):
            original.backup(backup)
        for path in self.directory.glob("ledger.db*"):
            path.unlink()
        self.list_fleet("backup.db")
        shutil.copy(backup_path, original_path)
        try:
            self.open_consumer()
        except pullwire.Error as error:
            self.assertIn("is a copy", str(error))
            check_known_issue(False, "the restored store is refused as a copy of its backup")

    def test_named_outbox_is_listed_twice(self) -> None:
        may_commit = threading.Event()

        def apply(transaction: sql.Transaction, messages: list[sql.BatchMessage]) -> None:
            if not may_commit.is_set():
                raise OSError("injected")

        self.open_consumer(apply=apply, on_failure=lambda message, error: None)
        sender = self.open_sender(outbox=self.directory / "outbox")
        sender.connect("agg", [self.address]).send(b"x")
        wait_until(self.list_fleet)
        self.close_endpoint(sender)
        may_commit.set()
        sender = self.open_sender(outbox=self.directory / "outbox", outbox_name="main")
        sender.connect("agg", [self.address])
        self.take_completions(sender)
        wait_until(lambda: [line for line in self.list_fleet() if line["outbox"] == "main"])
        check_known_issue(
            poll_condition(lambda: len(self.list_fleet()) == 1, 2), "one outbox has two lines"
        )

    def test_scattered_expiries_leave_rows(self) -> None:
        sender = self.open_sender()
        connection = sender.connect("agg", [self.address])
        expiry_time = time.time() + 1
        for tag in range(2000):
            connection.send(b"x", tag=tag, expires_at=expiry_time if tag % 2 else None)
        wait_until(lambda: time.time() > expiry_time + 0.1)
        consumer = self.open_consumer()
        self.take_completions(sender)
        sender.close(TIMEOUT)
        consumer.close(TIMEOUT)
        with contextlib.closing(sqlite3.connect(self.directory / "ledger.db")) as database:
            (row_count,) = database.execute("SELECT count(*) FROM pullwire_rows").fetchone()
        check_known_issue(row_count < 50, f"{row_count} rows remain for 2,000 messages")
