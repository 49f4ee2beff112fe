"""Known issues of the library, on loopback."""

import contextlib
import signal
import sys
import time

from command_case import wait_until
from endpoint_case import EndpointCase
from expected_failure import check_known_issue, poll_condition
from transfer_case import wait_until_stopped

PROLOGUE = """
import os, signal, sys, time, pullwire
address, credentials = sys.argv[1], pullwire.Credentials.load_files(*sys.argv[2:])
"""
RECEIVER_SCRIPT = """
receiver = pullwire.Receiver(credentials, listen=[address], receipts=pullwire.IN_MEMORY)
while True:
    if (message := receiver.receive(1)) is not None:
        print("tag", message.tag, flush=True)
        message.consume()
"""
SENDER_SCRIPT = """
sender = pullwire.Sender(credentials, outbox=pullwire.IN_MEMORY)
connection = sender.connect("agg", [address])
connection.send(b"x", tag=1)
sender.flush(60)
print("flushed", flush=True)
while not os.path.exists("paused"):
    time.sleep(0.01)
connection.send(b"x", tag=2, expires_at=time.time() + 1)
time.sleep(0.3)
signal.raise_signal(signal.SIGSTOP)
"""
# Exceeds kMaxQueueingDelay.
PAUSE_SECONDS = 11


class EndpointTest(EndpointCase):
    def test_python_loop_reorders_after_exception(self) -> None:
        receiver = self.open_receiver()
        connection = self.open_sender().connect("agg", [self.address])
        for tag in (1, 2, 3):
            connection.send(b"x", tag=tag)
        attempts = []
        while len(attempts) < 4:
            with contextlib.suppress(OSError):
                for message in wait_until(lambda: receiver.receive_batch(0.05)):
                    attempts.append(message.tag)
                    if len(attempts) == 1:
                        raise OSError("injected")
                    message.consume()
        check_known_issue(attempts[1:] == [1, 2, 3], f"the commits are {attempts[1:]}")

    def test_long_pause_hands_over_expired_message(self) -> None:
        receiver, sender = (
            self.start_program(
                sys.executable, "-c", PROLOGUE + script, self.address, *self.list_pem_files(name)
            )
            for script, name in ((RECEIVER_SCRIPT, "agg"), (SENDER_SCRIPT, "gw1"))
        )
        sender.wait_for_output(lambda: "flushed" in sender.read_output())
        receiver.child.send_signal(signal.SIGSTOP)
        wait_until_stopped(receiver)
        self.write_file("paused", b"")
        wait_until_stopped(sender)
        time.sleep(PAUSE_SECONDS)
        receiver.child.send_signal(signal.SIGCONT)
        is_handed_over = poll_condition(lambda: "tag 2" in receiver.read_output(), 2)
        check_known_issue(not is_handed_over, "the message is handed over after its expiry")
