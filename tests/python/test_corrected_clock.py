"""A sender corrects its wall clock after it has transmitted a message with an expiry."""

import os
import signal
import sys
import time

from command_case import BIN_DIRECTORY, TIMEOUT
from endpoint_case import EndpointCase
from test_paused_receiver import PROLOGUE, wait_until_stopped

# The lifetime of the first message is 3 s by the shifted clock, and an hour by the corrected one.
SENDER_SCRIPT = """
import ctypes
set_offset = ctypes.CDLL(os.environ["LD_PRELOAD"].split(":")[-1]).set_wall_clock_offset
set_offset(ctypes.c_long(3600))
sender = pullwire.Sender(credentials, outbox=pullwire.IN_MEMORY)
connection = sender.connect("agg", [address])
while not any(item.connected for item in sender.get_statistics().connections):
    time.sleep(0.01)
connection.send(b"x", tag=1, expires_at=time.time() + 3)
connection.send(b"x", tag=2)
time.sleep(0.5)
set_offset(ctypes.c_long(0))
signal.raise_signal(signal.SIGSTOP)
sys.stdin.read()
"""


class CorrectedClockTest(EndpointCase):
    def test_unexpired_message_is_not_withdrawn(self) -> None:
        receiver = self.open_receiver()
        # A sanitizer's runtime must stay the first library.
        libraries = f"{os.environ.get('LD_PRELOAD', '')}:{BIN_DIRECTORY / 'libwall_clock_shim.so'}"
        command = "env", f"LD_PRELOAD={libraries}", sys.executable, "-c", PROLOGUE + SENDER_SCRIPT
        sender = self.start_program(*command, self.address, *self.list_pem_files("gw1"))
        wait_until_stopped(sender)
        time.sleep(4)
        # The receiver drops the message, and its successor waits for the sender.
        self.assertIsNone(receiver.receive(1))
        sender.child.send_signal(signal.SIGCONT)
        for tag in (1, 2):
            message = receiver.receive(TIMEOUT)
            self.assertEqual((message.tag, message.redelivered), (tag, False))
            message.consume()
