"""Copies, moves and changes of mode of the receipt directory of `receive`."""

import signal

from command_case import wait_until
from test_history import DIRECTORY, LOG_FLAG, HistoryCase
from transfer_case import wait_until_stopped


class RestoreTest(HistoryCase):
    def test_history_of_the_previous_release_that_is_copied_back_flags_older_files(self) -> None:
        self.extract_fixture("history-6d4566f.tar.gz")
        (self.directory / "inbox/.receipts").rename(self.directory / "backup")
        for name, script in (
            ("a", "rm -r .receipts; cp -r ../backup .receipts"),
            ("b", "rm .receipts/files.db-*; cp ../backup/* .receipts"),
            ("c", "rm .receipts/*; cp ../backup/files.db* .receipts"),
        ):
            self.assertEqual(self.deliver_files(DIRECTORY, name), "0")
            self.run_program("sh", "-c", f"cd inbox; {script}")
            self.assertEqual(self.deliver_files(DIRECTORY, name), "1", script)

    def test_log_that_is_restored_with_its_times_under_a_running_receiver_is_noticed(self) -> None:
        receiver = self.start_receiver(*DIRECTORY)
        self.send_files(self.write_file("a", b"x"))
        self.run_program("sh", "-c", "mkdir backup; cp -p inbox/.receipts/files.db* backup")
        self.send_files(self.write_file("b", b"x"))
        # No checkpoint has run, so the database keeps its size and its modification time.
        receiver.child.send_signal(signal.SIGSTOP)
        wait_until_stopped(receiver)
        self.run_program("sh", "-c", "cp -p backup/* inbox/.receipts")
        receiver.child.send_signal(signal.SIGCONT)
        wait_until(lambda: receiver.find_records("listening")[1:])
        self.send_files("b")
        receiver.stop()
        self.assertTrue(receiver.find_records("file")[2]["redelivered"])

    def test_restore_with_the_receiver_stopped_ends_a_loss_that_a_live_restore_left(self) -> None:
        for name, backup in (("a", "older"), ("b", "newer")):
            self.deliver_files(DIRECTORY, name, "--outbox=out")
            self.run_program("cp", "-a", "inbox/.receipts", backup)
        self.run_program("sh", "-c", "rm -r inbox/.receipts; cp -a older inbox/.receipts")
        receiver = self.start_receiver(*DIRECTORY)
        sender = self.start_sender("--outbox=out", self.write_file("c", b"x"))
        receiver.wait_for_error("Stop this receiver and restore it")
        receiver.child.send_signal(signal.SIGSTOP)
        wait_until_stopped(receiver)
        self.run_program("sh", "-c", "cp newer/* inbox/.receipts")
        receiver.child.send_signal(signal.SIGCONT)
        receiver.wait_for_error("stop this receiver first")
        receiver.stop()
        self.run_program("sh", "-c", "rm -r inbox/.receipts; cp -a newer inbox/.receipts")
        self.start_receiver(*DIRECTORY)
        self.assertEqual((sender.wait_for_exit(), (self.inbox / "c").exists()), (0, True))

    def test_change_of_mode_under_a_running_receiver_is_no_restore(self) -> None:
        receiver = self.start_script(LOG_FLAG, *DIRECTORY)
        self.send_files(self.write_file("a", b"x"))
        path = self.write_file("b", b"x")
        self.run_program("chmod", "-R", "g+r", "inbox")
        self.send_files(path)
        self.assertEqual(self.read_lines("flags"), ["00"])
        self.assertEqual(len(receiver.find_records("listening")), 1)

    def test_repeat_is_flagged_after_a_history_was_replaced_for_a_while(self) -> None:
        self.deliver_files(DIRECTORY, "abc")
        for name, removal, restore in (
            ("d", "cp .receipts/files.db .; rm .receipts/files.db*", "cp files.db .receipts"),
            ("e", "mv .receipts moved", "rm -r .receipts; mv moved .receipts"),
            ("f", "mv ../inbox ../moved", "cd ..; rm -r inbox; mv moved inbox"),
        ):
            self.run_program("sh", "-c", f"cd inbox; {removal}")
            self.assertEqual(self.deliver_files(DIRECTORY, name), "0")
            self.run_program("sh", "-c", f"cd inbox; {restore}")
            self.assertEqual(self.deliver_files(DIRECTORY, name), "1", restore)
