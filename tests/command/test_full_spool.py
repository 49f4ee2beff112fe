"""`send --remove` frees a disk that has no room for the rename that precedes each unlink."""

import errno
import os

from command_case import inject_faults, read_tree, wait_until
from transfer_case import TransferCase

DISK_FULL = ["renameat2:0:disk_full", "staging_directory:0:disk_full"]
# The disk was full before the run started.
NO_RESERVE = f"fallocate:0:{errno.ENOSPC}"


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
        self.assertEqual(self.remove_on_full_disk(), 0)
        self.check_spool_is_drained()

    def test_reserve_makes_room_for_a_probe(self) -> None:
        self.send_files("spool")
        self.assertEqual(self.remove_on_full_disk(), 0)
        self.check_spool_is_drained()

    def test_watcher_drains_a_full_disk(self) -> None:
        prefix = inject_faults(*DISK_FULL)
        self.start_sender("spool", "--remove", "--watch", prefix=prefix)
        wait_until(lambda: not os.listdir(self.path.parent))
        self.check_spool_is_drained()

    def test_file_that_cannot_be_removed_keeps_its_content(self) -> None:
        prefix = inject_faults(f"renameat2:0:{errno.ENOSPC}")
        self.assertEqual(self.start_sender("spool", "--remove", prefix=prefix).wait_for_exit(), 1)
        self.assertEqual(read_tree(self.path.parent), {"x": b"content"})
