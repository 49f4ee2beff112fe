"""A SQLite consumer in a process that is killed or paused."""

import contextlib
import sqlite3
import subprocess
import sys

import pullwire
from command_case import TIMEOUT, Process, wait_until
from endpoint_case import EndpointCase
from pullwire import EventKind, sql

CONSUMER_SCRIPT = """
import signal, sys, pullwire.sql
def apply(transaction, messages):
    for message in messages:
        {statement}
credentials = pullwire.Credentials.load_files(*sys.argv[2:])
database = pullwire.sql.Sqlite("ledger.db")
with pullwire.sql.Consumer(credentials, database=database, listen=[sys.argv[1]], apply=apply):
    print("listening")
    sys.stdin.read()
"""


class SqliteFaultTest(EndpointCase):
    def start_consumer(self, statement: str) -> Process:
        """Starts a SQLite consumer that runs the Python `statement` for each message."""
        script = CONSUMER_SCRIPT.format(statement=statement)
        arguments = ["-uc", script, self.address, *self.list_pem_files("agg")]
        consumer = self.start_program(sys.executable, *arguments)
        consumer.wait_for_output(consumer.read_output)
        return consumer

    def run_query(self, query: str) -> list[tuple]:
        database = sqlite3.connect(self.directory / "ledger.db", TIMEOUT, isolation_level=None)
        with contextlib.closing(database):
            return database.execute(query).fetchall()

    def test_sqlite_restored_in_place_keeps_wal(self) -> None:
        self.check_restore_in_place()

    def test_earlier_backup_keeps_wal(self) -> None:
        # These leave the file as an earlier release writes it.
        self.check_restore_in_place(
            "DROP TABLE pullwire_commits",
            "DROP TABLE pullwire_markers",
            "UPDATE pullwire_store SET rowid = 1",
            "VACUUM",
        )

    def check_restore_in_place(self, *queries_before_backup: str) -> None:
        path = self.directory / "ledger.db"
        for tag in (1, 2):
            self.run_query(f"CREATE TABLE account{tag} (credit)")
        statement = 'transaction.execute(f"INSERT INTO account{message.tag} VALUES (5)")'
        self.assertEqual(self.start_consumer(statement).wait_for_exit(), 0)
        for query in (*queries_before_backup, "PRAGMA wal_checkpoint(TRUNCATE)"):
            self.run_query(query)
        backup = path.read_bytes()
        consumer, sender = self.start_consumer(statement), self.open_sender()
        connection = sender.connect("agg", [self.address])
        for tag in (1, 2):
            self.run_query("PRAGMA wal_checkpoint(TRUNCATE)")
            connection.send(b"x", tag=tag)
            self.take_completions(sender)
        consumer.kill()
        path.write_bytes(backup)
        with self.assertRaisesRegex(pullwire.Error, "delete the -wal"):
            sql.open_receipt_store(sql.Sqlite(path))

        for suffix in ("-wal", "-shm"):
            path.with_name(path.name + suffix).unlink()
        self.open_receiver(receipts=sql.open_receipt_store(sql.Sqlite(path)))
        self.wait_for_event(sender, EventKind.RECEIPTS_LOST)

    def begin_read(self) -> sqlite3.Connection:
        database = sqlite3.connect(self.directory / "ledger.db", TIMEOUT, isolation_level=None)
        self.addCleanup(database.close)
        database.execute("BEGIN")
        database.execute("SELECT * FROM account").fetchall()
        return database

    def open_endpoints(self) -> None:
        store = sql.open_receipt_store(sql.Sqlite(self.directory / "ledger.db"))
        self.receiver, self.sender = self.open_receiver(receipts=store), self.open_sender()
        self.connection = self.sender.connect("agg", [self.address])

    def deliver_messages(self, message_count: int) -> None:
        for _ in range(message_count):
            self.connection.send(b"x")
            self.receive_message(self.receiver).consume()
            outcome = self.take_completions(self.sender)[0].outcome
            self.assertEqual(outcome, pullwire.Outcome.DELIVERED)

    def consume_and_poll_events(self) -> set[EventKind]:
        if (message := self.receiver.receive(0)) is not None:
            message.consume()
        return {event.kind for event in self.receiver.poll_events()}

    def test_backup_lacks_only_own_commit(self) -> None:
        """The backup lacks the only row of `account`, and is beside the later -wal."""
        path, restored_path = self.directory / "ledger.db", self.directory / "restored.db"
        self.run_query("CREATE TABLE account (credit)")
        self.open_endpoints()
        self.connection.send(b"x")
        message = self.receive_message(self.receiver)
        self.run_query("PRAGMA wal_checkpoint(TRUNCATE)")
        # Closing a descriptor in this process would drop SQLite's locks on the file.
        subprocess.run(["cp", path, restored_path], check=True)
        self.run_query("INSERT INTO account VALUES (5)")
        self.run_query("PRAGMA wal_checkpoint(TRUNCATE)")
        message.consume()
        self.take_completions(self.sender)
        subprocess.run(["cp", f"{path}-wal", f"{restored_path}-wal"], check=True)
        self.receiver.close(0)
        with self.assertRaisesRegex(pullwire.Error, "delete the -wal"):
            sql.open_receipt_store(sql.Sqlite(restored_path))

    def restore_after_partial_checkpoint(self) -> None:
        """Copies a backup that lacks the only row of `account` over the open database file."""
        path, backup_path = self.directory / "ledger.db", self.directory / "backup.db"
        self.run_query("CREATE TABLE account (credit)")
        self.open_endpoints()
        self.deliver_messages(1)
        self.run_query("PRAGMA wal_checkpoint(TRUNCATE)")
        # Closing a descriptor in this process would drop SQLite's locks on the file.
        subprocess.run(["cp", path, backup_path], check=True)
        self.run_query("INSERT INTO account VALUES (5)")
        self.deliver_messages(1)
        reader = self.begin_read()
        self.deliver_messages(8)
        self.run_query("PRAGMA wal_checkpoint(PASSIVE)")
        subprocess.run(["cp", backup_path, path], check=True)
        reader.rollback()

    def test_restore_after_partial_checkpoint(self) -> None:
        self.restore_after_partial_checkpoint()
        with self.assertRaisesRegex(pullwire.Error, "delete the -wal"):
            sql.open_receipt_store(sql.Sqlite(self.directory / "ledger.db"))

    def test_commit_fails_after_restore_of_checkpointed_pages(self) -> None:
        self.restore_after_partial_checkpoint()
        self.connection.send(b"x")
        wait_until(lambda: EventKind.STORAGE_FAILED in self.consume_and_poll_events())

    def test_restore_is_refused_after_completed_checkpoint(self) -> None:
        self.restore_after_partial_checkpoint()
        self.run_query("PRAGMA wal_checkpoint(TRUNCATE)")
        self.connection.send(b"x")
        wait_until(lambda: EventKind.STORAGE_FAILED in self.consume_and_poll_events())

    def test_commit_fails_after_restore_of_checkpointed_own_commit(self) -> None:
        """The checkpoint copies no commit of the library that the backup lacks."""
        path, backup_path = self.directory / "ledger.db", self.directory / "backup.db"
        self.run_query("CREATE TABLE account (credit)")
        self.run_query("CREATE TABLE padding (bytes)")
        self.open_endpoints()
        self.deliver_messages(2)
        with contextlib.closing(sqlite3.connect(path, TIMEOUT)) as source:
            with contextlib.closing(sqlite3.connect(backup_path)) as target:
                source.backup(target)
        self.run_query("INSERT INTO account VALUES (5)")
        reader = self.begin_read()
        self.deliver_messages(1)
        self.run_query("INSERT INTO padding VALUES (zeroblob(1))")
        self.run_query("PRAGMA wal_checkpoint(PASSIVE)")
        reader.rollback()
        subprocess.run(["cp", backup_path, path], check=True)
        self.connection.send(b"x")
        wait_until(lambda: EventKind.STORAGE_FAILED in self.consume_and_poll_events())

    def test_partial_checkpoints_cause_no_refusal(self) -> None:
        self.run_query("CREATE TABLE account (credit)")
        self.open_endpoints()
        self.deliver_messages(1)
        insert = "INSERT INTO account VALUES (randomblob(100000))"
        reader = self.begin_read()
        for query in (insert, insert, "DELETE FROM account", "VACUUM") * 3:
            self.run_query(query)
            previous_reader, reader = reader, self.begin_read()
            previous_reader.rollback()
            self.deliver_messages(1)
            _, frame_count, checkpointed_count = self.run_query("PRAGMA wal_checkpoint(PASSIVE)")[0]
            self.assertLess(checkpointed_count, frame_count)
            self.deliver_messages(1)
        sql.open_receipt_store(sql.Sqlite(self.directory / "ledger.db"))
        kinds = [event.kind for event in self.receiver.poll_events()]
        self.assertNotIn(EventKind.STORAGE_FAILED, kinds)

    def test_paused_sqlite_primary(self) -> None:
        self.run_command("cert", "issue", "agg2")
        addresses = [self.address.split(":")[0] + ":7501"]
        statement = 'print("pausing"); signal.raise_signal(signal.SIGSTOP)'
        primary = self.start_consumer(statement)
        sender = self.open_sender()
        standbys = [pullwire.ReceiverAddress("agg2", addresses)]
        sender.connect("agg", [self.address], standbys=standbys).send(b"x")
        primary.wait_for_output(lambda: "pausing" in primary.read_output())
        store = sql.open_receipt_store(sql.Sqlite(self.directory / "ledger.db"))
        standby = pullwire.Receiver(self.load_credentials("agg2"), listen=addresses, receipts=store)
        self.addCleanup(self.close_endpoint, standby)
        for endpoint in (standby, sender):
            wait_until(
                lambda: any(
                    event.kind is EventKind.CONNECT_FAILED and "database is locked" in str(event)
                    for event in endpoint.poll_events()
                )
            )
        primary.kill()
        self.receive_message(standby).consume()
        self.assertEqual(self.take_completions(sender)[0].outcome, pullwire.Outcome.DELIVERED)
