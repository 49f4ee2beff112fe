"""A SQLite consumer in a process that is killed or paused."""

import contextlib
import sqlite3
import sys

import pullwire
from command_case import TIMEOUT, Process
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
        path = self.directory / "ledger.db"
        for tag in (1, 2):
            self.run_query(f"CREATE TABLE account{tag} (credit)")
        statement = 'transaction.execute(f"INSERT INTO account{message.tag} VALUES (5)")'
        self.assertEqual(self.start_consumer(statement).wait_for_exit(), 0)
        self.run_query("PRAGMA wal_checkpoint(TRUNCATE)")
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
