"""A probe tells the receiver's own copy from a separate one, and changes neither."""

import errno
import os
import signal

from command_case import Process, inject_faults, read_tree, wait_until
from transfer_case import TransferCase, list_outcomes, wait_until_stopped

# They leave no room for `pullwire-source`, which the previous release did not send either.
ALL_HEADERS = [f"--header=h{index}=x" for index in range(16)]


class OwnCopyTest(TransferCase):
    def setUp(self) -> None:
        super().setUp()
        self.copy = self.write_file("inbox/gw1/x", b"x")
        self.source = self.directory / "source"
        self.run_program("cp", "-a", self.inbox, self.source)

    def start_receiver_of_another_user(self) -> Process:
        prefix = inject_faults(f"futimens:1:{errno.EPERM}", "fsync:0:print")
        return self.start_receiver("--directory=inbox", prefix=prefix)

    def test_separate_copy_is_synced_and_not_changed(self) -> None:
        receiver = self.start_receiver_of_another_user()
        before = self.copy.stat()
        self.assertEqual(self.send_files("source", "--remove")[0]["reply"], "")
        after = self.copy.stat()
        self.assertEqual((after.st_ino, after.st_ctime_ns), (before.st_ino, before.st_ctime_ns))
        self.assertEqual((os.listdir(self.source), os.listdir(self.inbox)), ([], ["x"]))
        synced_paths = {record["path"] for record in receiver.find_records("fsync")}
        self.assertLessEqual({str(self.copy), str(self.inbox)}, synced_paths)

    def test_separate_copy_that_a_run_without_remove_has_stored_is_removed(self) -> None:
        self.fill_outbox(1, "source")
        self.start_receiver_of_another_user()
        outcomes = list_outcomes(self.send_files("source", "--remove", "--outbox=out"))
        self.assertEqual((outcomes, os.listdir(self.source)), ([("source/x", "delivered")], []))
        self.assertEqual(list_outcomes(self.send_files("--outbox=out")), [])

    def test_own_copy_whose_messages_lack_the_source_header_is_not_removed(self) -> None:
        arguments = [self.copy, "--outbox=out", "--remove", *ALL_HEADERS]
        prefix = inject_faults("statx:0:remap")
        sender = self.start_sender(*arguments, prefix=prefix)
        wait_until(self.count_pending_messages)
        sender.kill()
        self.start_receiver("--directory=inbox")
        sender = self.start_sender(*arguments, prefix=prefix)
        self.assertEqual((sender.wait_for_exit(), os.listdir(self.inbox)), (1, ["x"]))
        self.assertIn("own copy", sender.read_errors())

    def test_copies_in_many_directories_are_removed(self) -> None:
        for index in range(60):
            self.write_file(f"source/{index % 20}/{index}", b"x")
        self.run_program("cp", "-aT", self.source, self.inbox)
        self.start_receiver("--directory=inbox")
        self.send_files("source", "--remove")
        self.assertEqual((read_tree(self.source), list(self.source.rglob(".*"))), ({}, []))
        self.assertEqual(len(read_tree(self.inbox)), 61)

    def start_unanswered_probe(self, *arguments: str) -> Process:
        """Returns a sender whose probe waits in the outbox, with no receiver running."""
        receiver = self.start_receiver("--directory=inbox")
        prefix = inject_faults("statx:0:remap", "staging_directory:1:stop")
        sender = self.start_sender("--remove", "--outbox=out", *arguments, prefix=prefix)
        wait_until_stopped(sender)
        receiver.kill()
        sender.child.send_signal(signal.SIGCONT)
        wait_until(lambda: ",1,2,pending," in self.run_command("inspect", "--export", "out").stdout)
        return sender

    def test_kill_during_a_probe_leaves_nothing_behind(self) -> None:
        self.start_unanswered_probe("source").kill()
        self.start_receiver("--directory=inbox")
        outcomes = list_outcomes(self.send_files("source", "--remove", "--outbox=out"))
        self.assertEqual((outcomes, os.listdir(self.source)), ([("source/x", "delivered")], []))

    def test_stop_during_a_probe_keeps_the_file(self) -> None:
        sender = self.start_unanswered_probe("source", "--drain-timeout=0")
        self.assertEqual((sender.stop(), os.listdir(self.source)), (1, ["x"]))

    def test_scan_leaves_a_probe_entry_that_is_in_use(self) -> None:
        sender = self.start_unanswered_probe("source")
        self.send_files("source", "--remove", "--timeout=0", status=1)
        self.start_receiver("--directory=inbox")
        self.assertEqual((sender.wait_for_exit(), os.listdir(self.source)), (0, []))

    def test_own_copy_whose_probe_entry_was_deleted_is_not_removed(self) -> None:
        sender = self.start_unanswered_probe("inbox/gw1")
        next(self.inbox.glob(".pullwire-*")).rmdir()
        self.start_receiver("--directory=inbox")
        self.assertEqual((sender.wait_for_exit(), os.listdir(self.inbox)), (1, ["x"]))

    def test_own_copy_that_the_receiver_sees_through_a_mount_is_not_removed(self) -> None:
        self.start_receiver("--directory=inbox", prefix=inject_faults("statx:0:remap"))
        self.send_files(self.copy, "--remove", status=1)
        self.assertEqual(os.listdir(self.inbox), ["x"])
