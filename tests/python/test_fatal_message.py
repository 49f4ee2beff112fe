"""A message whose `apply` ends the consumer's process."""

import sys

from command_case import TIMEOUT, wait_until
from endpoint_case import EndpointCase
from pullwire import Outcome, sql

CONSUMER_SCRIPT = """
import os, sys, threading, pullwire.sql
consumer = pullwire.sql.Consumer(
    pullwire.Credentials.load_files(*sys.argv[2:]),
    database=pullwire.sql.Sqlite("ledger.db"),
    listen=[sys.argv[1]],
    apply=lambda transaction, messages: os._exit(3),
    max_delivery_count=1,
)
threading.Event().wait()
"""


class FatalMessageTest(EndpointCase):
    def setUp(self) -> None:
        super().setUp()
        self.arguments = ["-c", CONSUMER_SCRIPT, self.address, *self.list_pem_files("agg")]
        self.sender = self.open_sender()
        self.sender.connect("agg", [self.address]).send(b"x")

    def test_fatal_message_is_rejected(self) -> None:
        # Three crashes make it a suspect, and two more are recorded.
        for _ in range(5):
            self.run_program(sys.executable, *self.arguments, status=3)
        consumer = self.start_program(sys.executable, *self.arguments).child
        completions = []

        def has_finished() -> bool:
            completions.extend(self.sender.poll_completions(0))
            return bool(completions) or consumer.poll() is not None

        wait_until(has_finished)
        self.assertIsNone(consumer.poll())
        self.assertEqual([entry.outcome for entry in completions], [Outcome.REJECTED])

    def test_close_after_a_deferral_counts_as_no_crash(self) -> None:
        # After these, one more crash would reject it.
        for _ in range(4):
            self.run_program(sys.executable, *self.arguments, status=3)
        store = sql.open_receipt_store(sql.Sqlite(self.directory / "ledger.db"))
        receiver = self.open_receiver(receipts=store, max_delivery_count=1)
        self.receive_message(receiver).release(3600)
        receiver.close(TIMEOUT)
        self.receive_message(self.open_receiver(receipts=store, max_delivery_count=1)).consume()
        [completion] = self.take_completions(self.sender)
        self.assertEqual(completion.outcome, Outcome.DELIVERED)
