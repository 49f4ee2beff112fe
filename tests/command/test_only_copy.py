"""`--remove` and `--overwrite` never destroy the only copy of a file."""

import errno
import mmap
import os
import signal
import time
from pathlib import Path

from command_case import TIMEOUT, inject_faults, parse_records, read_tree, wait_until
from test_removal import is_stopped
from transfer_case import (
    MIB,
    WAIT_FOR_READY,
    TransferCase,
    list_outcomes,
    mount_tmpfs,
    wait_until_stopped,
)

LONG_NAME = "n" * 250


class OverwriteTest(TransferCase):
    def test_replay_does_not_publish_an_older_version_again(self) -> None:
        self.fill_outbox(1, self.write_file("x", b"old"))
        self.fill_outbox(3, self.write_file("x", bytes(MIB + 1)))
        self.run_program("cp", "-a", "out", "replayed")
        receiver = self.start_receiver("--directory=inbox", "--overwrite")
        self.send_files("--outbox=out")
        receiver.stop()
        # This is the state after a kill between the publication and the receipts.
        for path in self.directory.glob("inbox/.receipts/*"):
            if not path.name.startswith("files.db"):
                path.unlink()
        self.start_receiver("--directory=inbox", "--overwrite")
        self.send_files("--outbox=replayed")
        self.assertEqual((self.inbox / "x").stat().st_size, MIB + 1)

    def test_input_does_not_replace_another_input_of_the_same_name(self) -> None:
        self.start_receiver("--directory=inbox", "--overwrite")
        self.write_file("north/x", b"north")
        south = self.write_file("south/x", b"south")
        outcomes = list_outcomes(self.send_files("--remove", "north", "south", status=1))
        self.assertEqual(outcomes, [("north/x", "delivered"), ("south/x", "rejected")])
        self.assertEqual((read_tree(self.inbox), south.exists()), ({"x": b"north"}, True))

    def test_inputs_of_one_name_that_earlier_runs_have_stored_are_not_both_removed(self) -> None:
        self.fill_outbox(1, self.write_file("north/x", b"north"))
        south = self.write_file("south/x", b"south")
        self.fill_outbox(2, south)
        self.start_receiver("--directory=inbox", "--overwrite")
        self.send_files("--remove", "--outbox=out", "north", "south", status=1)
        self.assertEqual((read_tree(self.inbox), south.exists()), ({"x": b"north"}, True))

    def test_watched_input_waits_until_another_of_the_same_name_is_taken(self) -> None:
        self.start_receiver("--directory=inbox", "--overwrite")
        self.write_file("north/x", b"north")
        south = self.write_file("south/x", b"south")
        sender = self.start_sender("--watch", "--remove", "north", "south")
        wait_until(lambda: len(sender.find_records("file")) >= 2)
        self.assertEqual((self.inbox / "x").read_bytes(), b"north")
        (self.inbox / "x").unlink()
        wait_until(lambda: not south.exists())
        self.assertEqual(read_tree(self.inbox), {"x": b"south"})

    def test_retry_of_a_watched_input_does_not_replace_another_input(self) -> None:
        self.start_receiver("--directory=inbox", "--overwrite")
        north = self.write_file("north/x", b"north")
        north.chmod(0o1644)
        self.write_file("south/x", b"south")
        prefix = inject_faults(f"end_of_file:1:{errno.EIO}")
        sender = self.start_sender("--watch", "--remove", "north", "south", prefix=prefix)
        wait_until(lambda: len(sender.find_records("file")) >= 3)
        self.assertEqual((read_tree(self.inbox), north.exists()), ({"x": b"south"}, True))

    def test_second_attempt_precedes_a_later_input_of_the_same_name(self) -> None:
        self.write_file("monday/x", bytes(7 * MIB))
        self.write_file("tuesday/x", b"new")
        temporary = ["env", f"TMPDIR={self.directory}"]
        receiver = self.start_script("kill -9 $PPID", prefix=temporary)
        sender = self.start_sender("monday", "tuesday", "--send-buffer=4MiB")
        receiver.child.wait(TIMEOUT)
        self.start_script("wc -c >> sizes", prefix=temporary)
        self.assertEqual(sender.wait_for_exit(), 0)
        self.assertEqual(self.read_lines("sizes"), [str(7 * MIB), "3"])


class SourceTest(TransferCase):
    def test_source_is_synced_before_it_is_sent_and_its_removal_afterwards(self) -> None:
        self.start_receiver("--directory=inbox")
        path = self.write_file("source/x", b"x")
        prefix = inject_faults("fsync:0:print", "unlinkat:0:print")
        sender = self.start_sender("source", "--remove", prefix=prefix)
        self.assertEqual(sender.wait_for_exit(), 0)
        calls = [(item["event"], item.get("path")) for item in parse_records(sender.read_output())]
        sync_directory = ("fsync", str(path.parent))
        self.assertEqual(calls[:2], [("fsync", str(path)), sync_directory])
        self.assertIn(sync_directory, calls[calls.index(("unlinkat", str(path.parent))) :])

    def test_hidden_files_are_not_removed(self) -> None:
        self.start_receiver("--directory=inbox")
        hidden = {".x": b"half", ".partial/y": b"half"}
        for name, content in (hidden | {"z": b"z"}).items():
            self.write_file(f"source/{name}", content)
        self.send_files("source", "--remove")
        self.assertEqual(read_tree(self.directory / "source"), hidden)
        self.assertEqual(read_tree(self.inbox), {"z": b"z"})
        self.send_files("source")
        self.assertEqual(len(read_tree(self.inbox)), 3)

    def test_own_copy_with_another_identity_is_not_removed(self) -> None:
        for option in ("--overwrite=false", "--overwrite"):
            receiver = self.start_receiver("--directory=inbox", option)
            path = self.write_file("inbox/gw1/x", b"x")
            sender = self.start_sender(path, "--remove", prefix=inject_faults("statx:0:remap"))
            self.assertEqual(sender.wait_for_exit(), 1)
            self.assertIn("own copy", sender.read_errors())
            self.assertEqual(read_tree(self.inbox), {"x": b"x"})
            receiver.stop()

    def test_own_copy_that_a_run_without_remove_has_stored_is_not_removed(self) -> None:
        arguments = [self.write_file("inbox/gw1/x", b"x"), "--outbox=out"]
        prefix = inject_faults("statx:0:remap")
        sender = self.start_sender(*arguments, prefix=prefix)
        wait_until(self.count_pending_messages)
        sender.kill()
        self.start_receiver("--directory=inbox")
        sender = self.start_sender(*arguments, "--remove", prefix=prefix)
        self.assertEqual((sender.wait_for_exit(), read_tree(self.inbox)), (1, {"x": b"x"}))

    def test_separate_copy_with_the_same_time_is_removed(self) -> None:
        self.start_receiver("--directory=inbox")
        self.run_program("cp", "-p", self.write_file("inbox/gw1/x", b"x"), "x")
        self.send_files("x", "--remove")
        self.assertFalse((self.directory / "x").exists())

    def test_separate_copy_is_removed_if_another_user_owns_that_of_the_receiver(self) -> None:
        self.start_receiver("--directory=inbox", prefix=inject_faults(f"futimens:1:{errno.EPERM}"))
        self.run_program("cp", "-p", self.write_file("inbox/gw1/x", b"x"), "x")
        self.send_files("x", "--remove")
        self.assertFalse((self.directory / "x").exists())
        self.assertEqual(read_tree(self.inbox), {"x": b"x"})

    def test_copy_of_another_user_is_not_replaced_without_remove(self) -> None:
        self.start_receiver("--directory=inbox", prefix=inject_faults(f"futimens:1:{errno.EPERM}"))
        self.run_program("cp", "-p", self.write_file("inbox/gw1/x", b"x"), "x")
        inode = (self.inbox / "x").stat().st_ino
        self.send_files("x", "--outbox=out")
        self.assertEqual((self.inbox / "x").stat().st_ino, inode)

    def test_own_copy_that_another_user_owns_is_not_removed(self) -> None:
        self.start_receiver("--directory=inbox", prefix=inject_faults(f"futimens:1:{errno.EPERM}"))
        path = self.write_file("inbox/gw1/x", b"x")
        sender = self.start_sender(path, "--remove", prefix=inject_faults("statx:0:remap"))
        self.assertEqual((sender.wait_for_exit(), read_tree(self.inbox)), (1, {"x": b"x"}))

    def test_next_version_of_a_long_name_is_not_removed(self) -> None:
        self.start_receiver("--directory=inbox")
        path = self.write_file(f"source/{LONG_NAME}", b"old")
        prefix = inject_faults("unlink:1:stop", "unlinkat:1:stop")
        sender = self.start_sender("source", "--remove", prefix=prefix)
        wait_until_stopped(sender)
        self.write_file("new", b"new").rename(path)
        sender.child.send_signal(signal.SIGCONT)
        self.assertEqual(sender.wait_for_exit(), 0)
        self.assertEqual((os.listdir(path.parent), path.read_bytes()), ([LONG_NAME], b"new"))

    def test_kill_during_the_removal_of_a_long_name_leaves_nothing_hidden(self) -> None:
        self.start_receiver("--directory=inbox", "--overwrite")
        for rule in ("rename:1:kill", "unlinkat:1:kill", "unlinkat:2:kill"):
            for content in (b"old", b"newer"):
                path = self.write_file(f"source/{LONG_NAME}", b"old")
                sender = self.start_sender("source", "--remove", prefix=inject_faults(rule))
                self.assertEqual(sender.wait_for_exit(), -signal.SIGKILL)
                if content != b"old":
                    self.write_file("new", content).rename(path)
                self.send_files("source/", "--remove")
                self.assertEqual(os.listdir(path.parent), [])
                self.assertEqual(read_tree(self.inbox), {LONG_NAME: content})

    def test_removal_on_a_full_disk_does_not_unlink_the_name_that_a_producer_uses(self) -> None:
        self.start_receiver("--directory=inbox")
        path = self.write_file("x", b"old")
        prefix = inject_faults(f"renameat2:0:{errno.ENOSPC}", "unlinkat:1:stop")
        sender = self.start_sender("x", "--remove", prefix=prefix)
        wait_until(lambda: sender.child.poll() is not None or is_stopped(sender))
        self.write_file("new", b"new").rename(path)
        sender.child.send_signal(signal.SIGCONT)
        self.assertEqual((sender.wait_for_exit(), path.read_bytes()), (1, b"new"))
        self.assertIn("not removing x: rename: No space", sender.read_errors())

    def test_file_is_removed_from_a_full_disk_once_another_has_made_room(self) -> None:
        receiver = self.start_receiver("--directory=inbox")
        for name in "ab":
            self.write_file(f"source/{name}", b"x")
        rules = (f"{call}:{errno.ENOSPC}" for call in ("renameat2:1", "fallocate:0"))
        prefix = inject_faults(*rules)
        self.assertEqual(self.start_sender("source", "--remove", prefix=prefix).wait_for_exit(), 0)
        self.assertEqual(os.listdir(self.directory / "source"), [])
        self.assertEqual((receiver.stop(), len(receiver.find_records("file"))), (0, 2))

    def test_file_that_was_changed_through_a_mapping_is_not_removed(self) -> None:
        self.start_script(f"touch started; {WAIT_FOR_READY}; cat >> taken")
        sender = self.start_sender(
            "--watch",
            "--remove",
            "source",
            "--metrics=127.0.0.1:0",
            prefix=mount_tmpfs("source", "1m"),
        )
        sender.wait_for_record("metrics")
        path = Path(f"/proc/{sender.child.pid}/root{self.directory}/source/.new/x")
        path.parent.mkdir()
        path.write_bytes(b"1\n")
        time.sleep(0.05)
        path = path.parent.rename(path.parent.with_name("new")) / "x"
        wait_until((self.directory / "started").exists)
        # On tmpfs, a write to a page that was read first changes no time.
        with path.open("r+b") as file, mmap.mmap(file.fileno(), 0) as mapping:
            mapping[0] += 1
        self.write_file("ready", b"")
        wait_until(lambda: not os.listdir(path.parent))
        self.assertEqual(self.read_lines("taken"), ["1", "2"])

    def test_link_that_replaces_a_listed_subdirectory_is_not_followed(self) -> None:
        self.start_script(f"touch started; {WAIT_FOR_READY}")
        self.write_file("source/a", b"a")
        self.write_file("source/b", bytes(6 * MIB))
        directory = self.write_file("source/c/x", b"x").parent
        outside = self.write_file("outside/x", b"private")
        sender = self.start_sender("source", "--remove", "--send-buffer=4MiB")
        wait_until((self.directory / "started").exists)
        directory.rename(self.directory / "moved")
        directory.symlink_to(outside.parent)
        self.write_file("ready", b"")
        self.assertEqual((sender.wait_for_exit(), outside.exists()), (1, True))
        self.assertIn(("source/c/x", "not_sent"), list_outcomes(sender.find_records("file")))
