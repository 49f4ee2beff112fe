"""Files that expire while `receive` is busy."""

import time

from command_case import wait_until
from transfer_case import WAIT_FOR_READY, TransferCase


class ExpiryTest(TransferCase):
    def test_file_that_expires_while_it_waits_for_a_job_is_not_run(self) -> None:
        self.start_script(f"echo $PULLWIRE_FILE_NAME >> runs; {WAIT_FOR_READY}", "--jobs=1")
        first_sender = self.start_sender(self.write_file("first", b"x"))
        wait_until(lambda: self.read_lines("runs"))
        sender = self.start_sender(self.write_file("late", b"x"), "--expire-after=1s", name="gw2")
        time.sleep(3)
        self.write_file("ready", b"")
        self.assertEqual((first_sender.wait_for_exit(), sender.wait_for_exit()), (0, 1))
        self.assertEqual(self.read_lines("runs"), ["first"])
