"""A message whose `apply` ends the consumer's process."""

import sys

from command_case import wait_until
from endpoint_case import EndpointCase
from pullwire import Outcome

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
    def test_fatal_message_is_rejected(self) -> None:
        arguments = ["-c", CONSUMER_SCRIPT, self.address, *self.list_pem_files("agg")]
        sender = self.open_sender()
        sender.connect("agg", [self.address]).send(b"x")
        # Three crashes make it a suspect, and two more are recorded.
        for _ in range(5):
            self.run_program(sys.executable, *arguments, status=3)
        consumer = self.start_program(sys.executable, *arguments).child
        completions = []

        def has_finished() -> bool:
            completions.extend(sender.poll_completions(0))
            return bool(completions) or consumer.poll() is not None

        wait_until(has_finished)
        self.assertIsNone(consumer.poll())
        self.assertEqual([entry.outcome for entry in completions], [Outcome.REJECTED])
