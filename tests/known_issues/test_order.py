"""Known issues of the order of messages and tags."""

import contextlib
import sys

from command_case import TIMEOUT, wait_until
from endpoint_case import EndpointCase
from expected_failure import check_known_issue

# The process exits while the thread with tag 1 is between its assignment and its `send`.
GATEWAY_SCRIPT = """
import itertools, os, sys, threading, pullwire
sender = pullwire.Sender(pullwire.Credentials.load_files(*sys.argv[2:]), outbox="outbox")
connection = sender.connect("agg", [sys.argv[1]])
tags, has_tag = itertools.count(1), threading.Event()
def send_late():
    tag = next(tags)
    has_tag.set()
    threading.Event().wait()
    connection.send(b"x", tag=tag)
threading.Thread(target=send_late).start()
has_tag.wait()
try:
    connection.send(b"x", tag=next(tags), timeout=5)
finally:
    os._exit(0)
"""


class OrderTest(EndpointCase):
    def test_crash_skips_lower_tag_of_another_thread(self) -> None:
        arguments = ["-c", GATEWAY_SCRIPT, self.address, *self.list_pem_files("gw1")]
        self.run_program(sys.executable, *arguments)
        sender = self.open_sender(outbox=self.directory / "outbox")
        connection = sender.connect("agg", [self.address])
        check_known_issue(
            connection.get_recovered_state().last_stored_tag != 2,
            "last_stored_tag is 2, and tag 1 is not stored",
        )

    def test_message_with_second_reference_is_overtaken(self) -> None:
        receiver = self.open_receiver()
        connection = self.open_sender().connect("agg", [self.address])
        connection.send(b"x", tag=1)
        message_size = wait_until(lambda: receiver.get_statistics().unconsumed_bytes)
        connection.send(b"x", tag=2)
        wait_until(lambda: receiver.get_statistics().unconsumed_bytes == 2 * message_size)
        received_messages = []
        for _ in range(2):
            with contextlib.suppress(OSError):
                message = receiver.receive(TIMEOUT)
                received_messages.append(message)
                raise OSError("injected")
        tags = [message.tag for message in received_messages]
        check_known_issue(tags != [1, 2], "tag 2 is handed over before the failed tag 1 returns")
