"""The known issue of a message whose `apply` ends the consumer's process."""

import sys

from command_case import wait_until
from endpoint_case import EndpointCase
from expected_failure import check_known_issue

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
    def test_fatal_message_exceeds_max_delivery_count(self) -> None:
        arguments = ["-c", CONSUMER_SCRIPT, self.address, *self.list_pem_files("agg")]
        sender = self.open_sender()
        sender.connect("agg", [self.address]).send(b"x")
        self.run_program(sys.executable, *arguments, status=3)
        consumer = self.start_program(sys.executable, *arguments).child
        wait_until(lambda: consumer.poll() is not None or sender.poll_completions(0))
        check_known_issue(consumer.poll() is None, "the message ends the next consumer too")
