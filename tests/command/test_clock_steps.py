"""A step of the wall clock of a running `receive` leaves no repeat unflagged."""

import os
import time

from command_case import BIN_DIRECTORY, Process, wait_until
from transfer_case import WAIT_FOR_READY, TransferCase

LOG_FLAG = "echo $PULLWIRE_FILE_NAME $PULLWIRE_REDELIVERED >> runs"


class ClockStepTest(TransferCase):
    def start_stepped_script(self, script: str, *options: str) -> Process:
        prefix = [
            "env",
            f"LD_PRELOAD={BIN_DIRECTORY / 'libclock_step_shim.so'}",
            f"ASAN_OPTIONS={os.environ.get('ASAN_OPTIONS', '')}:verify_asan_link_order=0",
        ]
        return self.start_script(script, *options, prefix=prefix)

    def set_clock_offset(self, seconds: int) -> None:
        link = self.directory / "new_offset"
        link.symlink_to(str(seconds))
        link.replace(self.directory / "clock_offset")

    def test_queued_repeat_is_flagged_after_a_step_back(self) -> None:
        receiver = self.start_script(LOG_FLAG)
        path = self.write_file("x", b"x")
        self.send_files(path)
        receiver.stop()
        self.start_stepped_script(f"{LOG_FLAG}; {WAIT_FOR_READY}")
        lead = time.time() - path.stat().st_mtime
        sender = self.start_sender(self.write_file("first", b"x"), path)
        wait_until(lambda: len(self.read_lines("runs")) == 2)
        self.set_clock_offset(-3600)
        # The repeat waits for longer than the file had existed before the history.
        time.sleep(lead + 0.5)
        self.write_file("ready", b"")
        self.assertEqual(sender.wait_for_exit(), 0)
        self.assertEqual(self.read_lines("runs"), ["x 0", "first 0", "x 1"])

    def test_step_beyond_the_retention_deletes_no_record_of_this_run(self) -> None:
        receiver = self.start_stepped_script(LOG_FLAG, "--directory=inbox", "--partial-timeout=1s")
        path = self.write_file("x", b"x")
        self.send_files(path)
        self.set_clock_offset(91 * 86400)
        # Each expiry deletes the partial files, and then the records.
        for name in ("first", "second"):
            self.write_file(f"inbox/.partial/gw1/{name}", b"")
            receiver.wait_for_error(f"{name}, which --partial-timeout has expired")
        self.set_clock_offset(0)
        self.send_files(path)
        self.assertEqual(self.read_lines("runs"), ["x 0", "x 1"])
