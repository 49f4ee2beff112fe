"""Aborts of unstored messages, as the Go and Java bindings make them, while the disk hangs."""

import os
import sys

from command_case import TIMEOUT, inject_faults
from endpoint_case import EndpointCase
from test_paused_receiver import PROLOGUE

# Each write of the outbox waits while the file "ready" is missing.
SCRIPT = """
sender = pullwire.Sender(credentials, outbox="outbox")
connection = sender.connect("agg", [address])
connection.send(b"x")
os.remove("ready")
flush, timeout_count = pullwire._native.PendingFlush(sender), 0
for message_id in [connection.try_send(b"x") for _ in range(100)]:
    try:
        flush.withdraw_unstored_message(message_id)
    except pullwire.Timeout:
        timeout_count += 1
print(timeout_count, sender.get_statistics().health.storage_failing, flush=True)
os._exit(0)
"""


class HungDiskTest(EndpointCase):
    def test_aborts_do_not_each_wait_for_a_hung_disk(self):
        self.write_file("ready", b"")
        prefix = inject_faults("pwritev:0:wait")
        # A sanitizer's runtime must stay the first library.
        prefix[1] = prefix[1].replace("=", f"={os.environ.get('LD_PRELOAD', '')}:")
        command = sys.executable, "-c", PROLOGUE + SCRIPT, self.address
        gateway = self.start_program(*prefix, *command, *self.list_pem_files("gw1"))
        self.assertEqual(gateway.child.wait(TIMEOUT), 0, gateway.read_errors())
        # Aborts that each wait would last until the sender declares the disk failed.
        self.assertEqual(gateway.read_output(), "100 False\n")
