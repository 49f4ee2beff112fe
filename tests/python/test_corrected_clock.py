"""A sender's wall clock is stepped while it has pending messages."""

import os
import signal
import sys
import time

from command_case import BIN_DIRECTORY, TIMEOUT, Process, parse_records, wait_until
from endpoint_case import EndpointCase
from test_paused_receiver import PROLOGUE, wait_until_stopped

SHIM_SCRIPT = """
import ctypes
set_offset = ctypes.CDLL(os.environ["LD_PRELOAD"].split(":")[-1]).set_wall_clock_offset
"""
CONNECT_SCRIPT = """
sender = pullwire.Sender(credentials, outbox=pullwire.IN_MEMORY)
connection = sender.connect("agg", [address])
while not any(item.connected for item in sender.get_statistics().connections):
    time.sleep(0.01)
"""
# The lifetime of the first message is 3 s by the shifted clock, and an hour by the corrected one.
BACKWARD_STEP_SCRIPT = """
set_offset(ctypes.c_long(3600))
connection.send(b"x", tag=1, expires_at=time.time() + 3)
connection.send(b"x", tag=2)
time.sleep(0.5)
set_offset(ctypes.c_long(0))
signal.raise_signal(signal.SIGSTOP)
sys.stdin.read()
"""
# The step follows the end of the standard input.
FORWARD_STEP_SCRIPT = """
connection.send(b"x", tag=1, expires_at=time.time() + 3600)
sys.stdin.read()
set_offset(ctypes.c_long(7200))
sender.flush(60)
print(sender.poll_completions(0)[0].outcome, flush=True)
"""
# The step back to the true time follows the end of the standard input.
UNCONNECTED_STEP_SCRIPT = """
set_offset(ctypes.c_long(-86400))
sender = pullwire.Sender(credentials, outbox="outbox")
sender.connect("agg", [address]).send(b"x")
with contextlib.suppress(pullwire.Error):
    sender.close(0)
sender = pullwire.Sender(credentials, outbox="outbox")
print("opened", flush=True)
sys.stdin.read()
set_offset(ctypes.c_long(0))
signal.pause()
"""


class SteppedClockTest(EndpointCase):
    def start_script(self, script: str, setup: str = CONNECT_SCRIPT) -> Process:
        # A sanitizer's runtime must stay the first library.
        libraries = f"{os.environ.get('LD_PRELOAD', '')}:{BIN_DIRECTORY / 'libwall_clock_shim.so'}"
        source = PROLOGUE + SHIM_SCRIPT + setup + script
        command = "env", f"LD_PRELOAD={libraries}", sys.executable, "-c", source
        return self.start_program(*command, self.address, *self.list_pem_files("gw1"))

    def test_forward_step_withdraws_a_queued_message(self) -> None:
        receiver = self.open_receiver()
        sender = self.start_script(FORWARD_STEP_SCRIPT)
        wait_until(lambda: receiver.get_statistics().unconsumed_bytes)
        sender.child.stdin.close()
        self.assertEqual(wait_until(sender.read_output).strip(), "not_delivered")
        self.assertIsNone(receiver.receive(0))

    def test_forward_step_of_a_silent_sender_keeps_the_outcome_true(self) -> None:
        receiver = self.open_receiver()
        sender = self.start_script(FORWARD_STEP_SCRIPT)
        wait_until(lambda: receiver.get_statistics().unconsumed_bytes)
        sender.child.send_signal(signal.SIGSTOP)
        wait_until_stopped(sender)
        sender.child.stdin.close()
        message = self.receive_message(receiver)
        sender.child.send_signal(signal.SIGCONT)
        # The sender has a second to ask for the withdrawal of the held message.
        time.sleep(1)
        self.assertFalse(message.expired)
        message.consume()
        self.assertEqual(wait_until(sender.read_output).strip(), "delivered")

    def test_unexpired_message_is_not_withdrawn(self) -> None:
        receiver = self.open_receiver()
        sender = self.start_script(BACKWARD_STEP_SCRIPT)
        wait_until_stopped(sender)
        time.sleep(4)
        # The receiver drops the message, and its successor waits for the sender.
        self.assertIsNone(receiver.receive(1))
        sender.child.send_signal(signal.SIGCONT)
        for tag in (1, 2):
            message = receiver.receive(TIMEOUT)
            self.assertEqual((message.tag, message.redelivered), (tag, False))
            message.consume()

    def test_held_message_reports_its_expiry(self) -> None:
        receiver = self.open_receiver()
        self.start_script(BACKWARD_STEP_SCRIPT)
        expiring, permanent = self.receive_message(receiver), self.receive_message(receiver)
        wait_until(lambda: expiring.expired)
        self.assertFalse(permanent.expired)

    def test_step_without_a_connection_does_not_count_as_age_after_a_kill(self) -> None:
        def inspect_age() -> float:
            [record] = parse_records(self.run_command("inspect", "outbox", "--json").stdout)
            return float(record["peers"][0]["oldest_unconfirmed_seconds"])

        start_time = time.monotonic()
        sender = self.start_script(UNCONNECTED_STEP_SCRIPT, setup="import contextlib")
        wait_until(sender.read_output)
        wait_until(lambda: inspect_age() > 86401)
        sender.child.stdin.close()
        wait_until(lambda: inspect_age() < 86400)
        sender.kill()
        [view] = self.open_sender(outbox=self.directory / "outbox").get_statistics().connections
        self.assertLess(view.oldest_unconfirmed_age, time.monotonic() - start_time + 0.5)
