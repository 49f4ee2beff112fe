"""`send --remove` frees a disk that has no room for the rename that precedes each unlink."""

import errno
import os
import signal

from command_case import inject_faults, read_tree, wait_until
from transfer_case import TransferCase, list_outcomes, wait_until_stopped

DISK_FULL = ["renameat2:0:disk_full", "staging_directory:0:disk_full"]
# The disk was full before the run started.
NO_RESERVE = f"fallocate:0:{errno.ENOSPC}"
NO_TRUNCATION = f"fsetxattr:0:{errno.EACCES}"


class FullSpoolTest(TransferCase):
    def setUp(self) -> None:
        super().setUp()
        self.receiver = self.start_receiver("--directory=inbox", "--overwrite")
        self.path = self.write_file("spool/x", b"content")

    def remove_on_full_disk(self, *rules: str) -> int:
        prefix = inject_faults(*DISK_FULL, *rules)
        return self.start_sender("spool", "--remove", prefix=prefix).wait_for_exit()

    def check_spool_is_drained(self) -> None:
        self.assertEqual(os.listdir(self.path.parent), [])
        self.assertEqual(read_tree(self.inbox), {"x": b"content"})

    def test_file_is_removed_from_a_disk_without_room_for_another_name(self) -> None:
        self.assertEqual(self.remove_on_full_disk(NO_RESERVE), 0)
        self.check_spool_is_drained()

    def test_reserve_makes_room_if_the_file_cannot_be_truncated(self) -> None:
        self.assertEqual(self.remove_on_full_disk(NO_TRUNCATION), 0)
        self.check_spool_is_drained()

    def test_reserve_makes_room_for_a_probe(self) -> None:
        self.send_files("spool")
        self.assertEqual(self.remove_on_full_disk(), 0)
        self.check_spool_is_drained()

    def test_watcher_drains_a_full_disk(self) -> None:
        prefix = inject_faults(*DISK_FULL, NO_RESERVE)
        self.start_sender("spool", "--remove", "--watch", prefix=prefix)
        wait_until(lambda: not os.listdir(self.path.parent))
        self.check_spool_is_drained()

    def test_file_that_a_killed_run_has_truncated_is_not_sent_as_a_new_version(self) -> None:
        self.remove_on_full_disk(NO_RESERVE, "ftruncate:1:kill_after")
        self.assertEqual(self.path.read_bytes(), b"")
        outcomes = list_outcomes(self.send_files("spool", status=1))
        self.assertEqual(outcomes, [("spool/x", "not_sent")])
        self.send_files("spool", "--remove")
        self.check_spool_is_drained()

    def test_new_content_of_a_truncated_file_is_sent(self) -> None:
        self.remove_on_full_disk(NO_RESERVE, "ftruncate:1:kill_after")
        self.path.write_bytes(b"new")
        self.send_files("spool", "--remove")
        self.assertEqual(read_tree(self.inbox), {"x": b"new"})

    def test_version_that_is_renamed_into_place_before_the_truncation_stays(self) -> None:
        prefix = inject_faults(*DISK_FULL, NO_RESERVE, "ftruncate:1:stop")
        sender = self.start_sender("spool", "--remove", prefix=prefix)
        wait_until_stopped(sender)
        self.write_file("new", b"new").rename(self.path)
        sender.child.send_signal(signal.SIGCONT)
        self.assertEqual((sender.wait_for_exit(), self.path.read_bytes()), (1, b"new"))

    def test_file_with_another_link_is_not_truncated(self) -> None:
        os.link(self.path, self.directory / "archive")
        self.assertEqual(self.remove_on_full_disk(NO_RESERVE), 1)
        self.assertEqual(self.path.read_bytes(), b"content")

    def test_file_with_a_reader_is_not_truncated(self) -> None:
        with self.path.open("rb") as reader:
            self.assertEqual(self.remove_on_full_disk(NO_RESERVE), 1)
            self.assertEqual(reader.read(), b"content")

    def test_own_copy_of_the_receiver_is_not_truncated(self) -> None:
        self.send_files("spool", "--remove")
        prefix = inject_faults(*DISK_FULL, NO_RESERVE, "statx:0:remap")
        self.assertEqual(
            self.start_sender(self.inbox, "--remove", prefix=prefix).wait_for_exit(), 1
        )
        self.check_spool_is_drained()
