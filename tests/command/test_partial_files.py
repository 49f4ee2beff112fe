"""A partial file stays while some run of `send` needs it, and no longer."""

import errno
import os
import signal
import struct

from command_case import TIMEOUT, inject_faults, read_tree, wait_until
from transfer_case import MIB, TransferCase, mount_tmpfs, wait_until_stopped


class PartialFileTest(TransferCase):
    def test_failing_writes_do_not_renew_the_timeout(self) -> None:
        prefix = mount_tmpfs("inbox/.partial", "2m")
        receiver = self.start_receiver("--directory=inbox", "--partial-timeout=6s", prefix=prefix)
        sender = self.start_sender(self.write_file("x", bytes(4 * MIB)))
        receiver.wait_for_error("No space")
        sender.kill()
        receiver.wait_for_error("expired")

    def test_file_that_has_filled_the_disk_is_deleted_when_its_sender_stops(self) -> None:
        receiver = self.start_receiver(
            "--directory=inbox", prefix=mount_tmpfs("inbox/.partial", "2m")
        )
        sender = self.start_sender("-", "--drain-timeout=30s")
        sender.write_input(bytes(4 * MIB))
        receiver.wait_for_error("No space")
        self.assertEqual(sender.stop(), 1)
        self.assertEqual(self.list_partial_files(receiver), [])

    def test_file_that_expires_after_its_last_part_was_submitted_is_deleted(self) -> None:
        receiver = self.start_receiver(
            "--directory=inbox", prefix=mount_tmpfs("inbox/.partial", "2m")
        )
        path = self.write_file("x", bytes(4 * MIB))
        self.send_files(path, "--expire-after=1s", "--drain-timeout=30s", status=1)
        self.assertEqual(self.list_partial_files(receiver), [])

    def test_file_is_deleted_after_the_timeout_of_its_sender(self) -> None:
        receiver = self.start_receiver("--directory=inbox")
        sender = self.start_sender("-", "--timeout=5s", "--max-message-size=4KiB")
        sender.write_input(bytes(5000))
        self.assertEqual(sender.child.wait(TIMEOUT), 1)
        wait_until(lambda: not self.list_partial_files(receiver))

    def test_cut_off_file_is_deleted_although_the_outbox_has_only_its_tag(self) -> None:
        receiver = self.start_receiver("--directory=inbox")
        sender = self.start_sender("-", "--outbox=out")
        sender.write_input(bytes(MIB))
        wait_until(lambda: self.list_partial_files(receiver) and not self.count_pending_messages())
        sender.kill()
        self.send_files("--outbox=out", status=1)
        self.assertEqual(self.list_partial_files(receiver), [])

    def test_file_that_fills_the_spool_is_copied_to_its_file_system(self) -> None:
        self.start_receiver("--directory=inbox", prefix=mount_tmpfs("inbox/.partial", "2m"))
        self.send_files(self.write_file("x", bytes(2 * MIB)), "--timeout=30s")
        self.assertEqual((self.inbox / "x").stat().st_size, 2 * MIB)

    def test_hidden_copy_expires_after_a_kill(self) -> None:
        # With a default access list (owner, group and others), the file is copied there.
        entries = b"".join(struct.pack("<HHI", kind, 7, 0) for kind in (1, 4, 0x20))
        self.inbox.mkdir(parents=True)
        os.setxattr(self.inbox, "system.posix_acl_default", struct.pack("<I", 2) + entries)
        prefix = inject_faults("renameat2:1:kill")
        self.start_receiver("--directory=inbox").stop()
        receiver = self.start_receiver("--directory=inbox", prefix=prefix)
        sender = self.start_sender(self.write_file("source/a/x", b"x").parents[1])
        self.assertEqual(receiver.child.wait(TIMEOUT), -signal.SIGKILL)
        sender.kill()
        self.assertRegex(" ".join(read_tree(self.inbox)), r"^a/\.pullwire-\w+$")
        self.start_receiver("--directory=inbox", "--partial-timeout=1s")
        wait_until(lambda: not os.listdir(self.inbox / "a"))

    def test_run_that_stops_leaves_the_file_to_a_slower_run(self) -> None:
        receiver = self.start_receiver("--directory=inbox")
        self.write_file("x", bytes(10_000)).chmod(0o1644)
        arguments = ["x", "--max-message-size=2000", "--send-buffer=2000"]
        slow = self.start_sender(*arguments, prefix=inject_faults("end_of_file:1:stop"))
        wait_until_stopped(slow)
        failing = self.start_sender(*arguments, prefix=inject_faults(f"end_of_file:1:{errno.EIO}"))
        self.assertEqual(failing.wait_for_exit(), 1)
        slow.child.send_signal(signal.SIGCONT)
        self.assertEqual(slow.wait_for_exit(), 0)
        self.assertNotIn("again", slow.read_errors())
        self.assertEqual(self.list_partial_files(receiver), [])

    def check_overlapping_runs(self, *program: str) -> None:
        receiver = self.start_receiver("--directory=inbox", *program)
        self.write_file("x", bytes(10_000)).chmod(0o1644)
        senders = []
        for _ in range(3):
            # It stops before its last part, when its first ones have been confirmed.
            options = ["--max-message-size=2000", "--send-buffer=2000"]
            senders.append(
                self.start_sender("x", *options, prefix=inject_faults("end_of_file:1:stop"))
            )
            wait_until_stopped(senders[-1])
        for sender in senders:
            sender.child.send_signal(signal.SIGCONT)
            self.assertEqual(sender.wait_for_exit(), 0)
            (self.inbox / "x").unlink(missing_ok=True)
        self.assertEqual(receiver.find_records("rejected"), [])
        self.assertEqual(self.list_partial_files(receiver), [])

    def test_overlapping_runs_each_reach_the_program(self) -> None:
        self.check_overlapping_runs("--", "true")

    def test_overlapping_runs_each_reach_a_directory_that_is_being_emptied(self) -> None:
        self.check_overlapping_runs()
