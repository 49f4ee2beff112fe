"""The transactional consumer's delivery limit and signal mask."""

import signal
import sys

import pullwire
from command_case import wait_until
from endpoint_case import EndpointCase
from pullwire import sql

SIGNAL_SCRIPT = """
import os, signal, sys, threading, pullwire.sql
is_applying, may_return = threading.Event(), threading.Event()
def apply(transaction, messages):
    is_applying.set()
    may_return.wait()
credentials = pullwire.Credentials.load_files(*sys.argv[2:])
database = pullwire.sql.Sqlite("ledger.db")
with pullwire.sql.Consumer(credentials, database=database, listen=[sys.argv[1]], apply=apply):
    signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGTERM])
    is_applying.wait()
    os.kill(os.getpid(), signal.SIGTERM)
    signal.sigwait([signal.SIGTERM])
    may_return.set()
"""


class OversizedBuffer(bytearray):
    def __bytes__(self) -> bytes:
        raise MemoryError


class ConsumerTest(EndpointCase):
    def test_parameter_that_finds_no_memory_rejects_nothing(self) -> None:
        counts = []

        def apply(transaction: sql.Transaction, messages: list[sql.BatchMessage]) -> None:
            counts.append(messages[0].delivery_count)
            transaction.execute("SELECT $1", OversizedBuffer() if counts == [1] else b"")

        consumer = sql.Consumer(
            self.load_credentials("agg"),
            database=sql.Sqlite(self.directory / "ledger.db"),
            listen=[self.address],
            apply=apply,
            max_delivery_count=1,
        )
        self.addCleanup(self.close_endpoint, consumer)
        sender = self.open_sender()
        sender.connect("agg", [self.address]).send(b"x")
        outcomes = [completion.outcome for completion in self.take_completions(sender)]
        self.assertEqual((outcomes, counts), ([pullwire.Outcome.DELIVERED], [1, 2]))

    def test_sqlite_match_value_never_rejected(self) -> None:
        max_delivery_count = 2
        errors = []

        def apply(transaction: sql.Transaction, messages: list[sql.BatchMessage]) -> None:
            for message in messages:
                name = bytes(message.payload).decode()
                transaction.query("SELECT name FROM names WHERE names MATCH $1", name)

        consumer = sql.Consumer(
            self.load_credentials("agg"),
            database=sql.Sqlite(self.directory / "ledger.db"),
            listen=[self.address],
            schema=["CREATE VIRTUAL TABLE names USING fts5(name)"],
            apply=apply,
            on_failure=lambda message, error: errors.append(str(error)),
            max_delivery_count=max_delivery_count,
        )
        self.addCleanup(self.close_endpoint, consumer)
        sender = self.open_sender()
        sender.connect("agg", [self.address]).send(b"Smith-Jones")

        def is_limit_exceeded() -> bool:
            return sum("no such column" in error for error in errors) > max_delivery_count

        completions = wait_until(lambda: is_limit_exceeded() or sender.poll_completions(0))
        self.assertEqual(len(errors), max_delivery_count)
        self.assertEqual(completions[0].outcome, pullwire.Outcome.REJECTED)

    def run_busy_consumer(self, script: str) -> int:
        arguments = ["-c", script, self.address, *self.list_pem_files("agg")]
        consumer = self.start_program(sys.executable, *arguments)
        self.open_sender().connect("agg", [self.address]).send(b"x")
        return consumer.wait_for_exit()

    def test_busy_consumer_takes_signals(self) -> None:
        self.assertEqual(self.run_busy_consumer(SIGNAL_SCRIPT), 0)

    def test_an_unblocked_signal_keeps_its_default_action(self) -> None:
        script = SIGNAL_SCRIPT.replace("SIG_BLOCK", "SIG_UNBLOCK")
        self.assertEqual(self.run_busy_consumer(script), -signal.SIGTERM)
