"""An abort ends only its own attempt at a file."""

import errno
import shutil
import signal
import time

from command_case import inject_faults, wait_until
from transfer_case import TransferCase, mount_tmpfs, wait_until_stopped

ARGUMENTS = ["x", "--max-message-size=2000", "--send-buffer=2000"]


class AbortTest(TransferCase):
    def setUp(self) -> None:
        super().setUp()
        self.write_file("x", bytes(10_000)).chmod(0o1644)

    def start_stopped_run(self, *options: str):
        sender = self.start_sender(*ARGUMENTS, *options, prefix=inject_faults("end_of_file:1:stop"))
        wait_until_stopped(sender)
        return sender

    def abort_another_run(self) -> None:
        sender = self.start_sender(*ARGUMENTS, prefix=inject_faults(f"end_of_file:1:{errno.EIO}"))
        self.assertEqual(sender.wait_for_exit(), 1)

    def check_first_attempt_succeeds(self, sender) -> None:
        sender.child.send_signal(signal.SIGCONT)
        self.assertEqual(sender.wait_for_exit(), 0)
        self.assertNotIn("sending x again", sender.read_errors())

    def test_other_content_with_the_same_name_size_and_time_has_its_own_partial_file(self) -> None:
        receiver = self.start_script("cat >> taken", "--directory=inbox")
        other_content = bytes([1]) * 10_000
        other_path = self.write_file("other/x", other_content)
        shutil.copystat(self.directory / "x", other_path)
        slow = self.start_stopped_run()
        wait_until(lambda: self.list_partial_files(receiver))
        self.send_files(other_path, *ARGUMENTS[1:])
        self.check_first_attempt_succeeds(slow)
        self.assertEqual((self.directory / "taken").read_bytes(), other_content + bytes(10_000))

    def test_cut_off_file_is_a_failure_beside_another_with_its_name_size_and_time(self) -> None:
        shutil.copystat(self.directory / "x", self.write_file("other/x", bytes([1]) * 10_000))
        receiver = self.start_receiver("--directory=inbox")
        prefix = inject_faults("end_of_file:1:block")
        killed = self.start_sender(*ARGUMENTS, "--outbox=out", prefix=prefix)
        wait_until(lambda: self.list_partial_files(receiver))
        killed.kill()
        summary = self.send_files("other/x", "--outbox=out", status=1)[-1]
        self.assertEqual((summary["delivered_files"], summary["undelivered_files"]), (1, 1))

    def test_abort_for_an_earlier_run_leaves_the_file_to_another(self) -> None:
        receiver = self.start_receiver("--directory=inbox")
        slow = self.start_stopped_run()
        prefix = inject_faults("end_of_file:1:block")
        killed = self.start_sender(*ARGUMENTS, "--outbox=out", prefix=prefix)
        export = ["inspect", "--export", "inbox/.receipts"]
        wait_until(lambda: self.run_command(*export).stdout.count(",consumed,") == 2)
        killed.kill()
        self.assertEqual(self.send_files("--outbox=out", status=1)[0]["outcome"], "incomplete")
        self.check_first_attempt_succeeds(slow)
        self.assertEqual(self.list_partial_files(receiver), [])

    def test_file_that_an_abort_has_left_expires_early_only_on_a_full_disk(self) -> None:
        self.start_receiver("--directory=spacious")
        slow = self.start_stopped_run()
        self.abort_another_run()
        self.address = self.address.replace(":7500", ":7501")
        full = self.start_receiver("--directory=inbox", prefix=mount_tmpfs("inbox/.partial", "64k"))
        self.start_stopped_run().kill()
        # Each receiver checks once a second, so the first one's turn comes first.
        time.sleep(2)
        self.abort_another_run()
        wait_until(lambda: not self.list_partial_files(full))
        self.check_first_attempt_succeeds(slow)
