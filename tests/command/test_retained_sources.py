"""A file that `send --remove --outbox` has delivered, and could not delete, is not sent again."""

import os
import shutil
import signal

from command_case import BIN_DIRECTORY, COMMAND, TIMEOUT, inject_faults, wait_until
from transfer_case import MIB, TransferCase, list_outcomes, wait_until_stopped

OPTIONS = ("--outbox=out", "--remove", "spool")
LOG_CONTENT = "head -c 1 >> runs; echo >> runs"


class RetainedSourceCase(TransferCase):
    def store_files(self, *options: str) -> None:
        for name in "ab":
            self.write_file(f"spool/{name}", name.encode())
        self.fill_outbox(2, "--remove", "spool", *options)

    def start_logging_receiver(self) -> None:
        self.start_script(LOG_CONTENT, "--directory=inbox")

    def list_entries(self, name: str) -> list[str]:
        path = self.directory / name
        return sorted(os.listdir(path)) if path.exists() else []

    def check_files_are_only_removed(self, *options: str) -> None:
        records = self.send_files(*OPTIONS, *options)
        self.assertEqual({outcome for _, outcome in list_outcomes(records)}, {"delivered"})
        self.assertEqual(self.read_lines("runs"), ["a", "b"])
        self.assertEqual((self.list_entries("spool"), self.list_entries("out/sources")), ([], []))


class DrainTest(RetainedSourceCase):
    def drain_outbox(self, *options: str) -> None:
        self.store_files(*options)
        self.start_logging_receiver()
        self.send_files("--outbox=out")

    def test_named_files(self) -> None:
        self.drain_outbox()
        self.check_files_are_only_removed()

    def test_raw_files_before_a_change_to_a_group(self) -> None:
        self.drain_outbox("--raw")
        self.check_files_are_only_removed("--raw", "--group=ledger")

    def test_raw_files_that_are_then_archived_with_whole_seconds(self) -> None:
        self.drain_outbox("--raw")
        script = "tar --format=gnu -cf old.tar spool out; rm -r spool out; tar -xf old.tar"
        self.run_program("sh", "-ec", script)
        self.check_files_are_only_removed("--raw")

    def test_change_to_a_group_is_refused_until_the_drain(self) -> None:
        self.store_files("--raw")
        self.start_logging_receiver()
        self.send_files(*OPTIONS, "--raw", "--group=ledger", status=2)
        self.send_files("--outbox=out")
        self.check_files_are_only_removed("--raw", "--group=ledger")

    def test_drain_that_names_the_files_without_remove(self) -> None:
        self.store_files("--raw")
        self.start_logging_receiver()
        self.send_files("--outbox=out", "--raw", "spool")
        self.check_files_are_only_removed("--raw")

    def test_outcomes_stay_in_the_outbox_until_they_are_recorded(self) -> None:
        self.store_files("--raw")
        self.start_logging_receiver()
        sender = self.start_sender("--outbox=out", prefix=inject_faults("mkdirat:0:28"))
        sender.wait_for_exit()
        self.assertIn("cannot record", sender.read_errors())
        self.check_files_are_only_removed("--raw")

    def test_changed_and_renamed_files_are_sent(self) -> None:
        self.drain_outbox("--raw")
        script = "printf x > new; touch -r spool/a new; mv new spool/a; mv spool/b spool/c"
        self.run_program("sh", "-ec", script)
        self.send_files(*OPTIONS, "--raw")
        self.assertEqual(self.read_lines("runs"), ["a", "b", "x", "b"])

    def test_files_are_sent_with_another_header(self) -> None:
        self.drain_outbox("--raw")
        self.send_files(*OPTIONS, "--raw", "--header=ledger=test")
        self.assertEqual(self.read_lines("runs"), ["a", "b", "a", "b"])

    def test_file_that_was_stored_without_remove_is_sent_again(self) -> None:
        self.fill_outbox(1, "--raw", self.write_file("spool/a", b"a"))
        self.start_logging_receiver()
        self.send_files("--outbox=out")
        self.send_files(*OPTIONS, "--raw")
        self.assertEqual(self.read_lines("runs"), ["a", "a"])

    def test_version_that_a_later_one_has_replaced_is_sent_again(self) -> None:
        path = self.write_file("spool/x", b"first")
        self.fill_outbox(1, "--remove", "spool")
        self.start_receiver("--directory=inbox", "--overwrite")
        self.send_files("--outbox=out")
        saved_path = path.rename(self.directory / "saved")
        self.write_file("spool/x", b"second")
        self.send_files(*OPTIONS)
        saved_path.rename(path)
        self.send_files(*OPTIONS)
        self.assertEqual((self.inbox / "x").read_bytes(), b"first")

    def test_copy_for_another_receiver_is_sent(self) -> None:
        self.store_files("--raw")
        self.run_program("cp", "-a", "spool", "copy")
        receiver = self.start_script(LOG_CONTENT, "--directory=inbox")
        self.send_files("--outbox=out")
        receiver.stop()
        options = ["--json", "--credentials=pki/gw2", f"--listen={self.address}"]
        receiver = self.start_program(COMMAND, "receive", *options, "--directory=archive")
        receiver.wait_for_record("listening")
        options = ["--credentials=pki/gw1", f"--to={self.address}", "--receiver-name=gw2"]
        self.run_command("send", *options, "--outbox=out", "--raw", "--remove", "copy")
        self.assertEqual(len(self.list_entries("archive/gw1")), 2)
        receiver.stop()
        self.start_logging_receiver()
        self.check_files_are_only_removed("--raw")

    def test_receivers_own_copy_is_not_removed(self) -> None:
        self.store_files()
        self.start_receiver("--directory=inbox")
        self.send_files("--outbox=out")
        self.run_program("sh", "-ec", "cp -p spool/* inbox/gw1")
        self.send_files("--outbox=out", "--remove", "inbox/gw1", status=1)
        self.assertEqual(self.list_entries("inbox/gw1"), ["a", "b"])

    def test_old_record_is_erased_only_if_its_source_is_gone(self) -> None:
        self.drain_outbox("--raw")
        self.run_program("sh", "-ec", "touch -d '91 days ago' out/sources/*; rm spool/b")
        self.check_files_are_only_removed("--raw")


class LostReceiptTest(RetainedSourceCase):
    def drain_to_receiver_that_loses_its_disk(self, *options: str) -> None:
        self.store_files(*options)
        receiver = self.start_receiver("--directory=inbox")
        self.send_files("--outbox=out", *(option for option in options if option != "--raw"))
        receiver.stop()
        shutil.rmtree(self.directory / "inbox")

    def start_empty_receiver(self) -> None:
        self.start_script(LOG_CONTENT, "--directory=inbox", "--accept-lost-receipts")

    def check_lost_files_stay(self, *options: str) -> None:
        self.drain_to_receiver_that_loses_its_disk(*options)
        self.start_empty_receiver()
        self.send_files(*OPTIONS, *options, status=1)
        self.assertEqual(self.list_entries("spool"), ["a", "b"])
        self.check_files_are_only_removed(*options)

    def test_named_files(self) -> None:
        self.check_lost_files_stay()

    def test_raw_files(self) -> None:
        self.check_lost_files_stay("--raw")

    def test_raw_files_with_high_priority(self) -> None:
        self.check_lost_files_stay("--raw", "--priority=high")

    def test_watcher_that_starts_before_the_receiver_sends_the_files_again(self) -> None:
        self.drain_to_receiver_that_loses_its_disk("--raw")
        sender = self.start_sender(*OPTIONS, "--watch", "--raw")
        sender.wait_for_record("file")
        self.start_empty_receiver()
        wait_until(lambda: not self.list_entries("spool"))
        self.assertEqual((sender.stop(), self.read_lines("runs")), (0, ["a", "b"]))


class UnmatchedInputTest(RetainedSourceCase):
    def stop_during_comparison(self, drain_timeout: str) -> list[tuple[str, str]]:
        self.store_files("--raw")
        self.start_logging_receiver()
        (self.directory / "spool/a").chmod(0o1644)
        arguments = [*OPTIONS, "--raw", "--watch", f"--drain-timeout={drain_timeout}"]
        sender = self.start_sender(*arguments, prefix=inject_faults("end_of_file:1:stop"))
        wait_until_stopped(sender)
        sender.child.terminate()
        sender.child.send_signal(signal.SIGCONT)
        self.assertEqual(sender.wait_for_exit(), 0)
        return list_outcomes(sender.find_records("file"))

    def test_signal_during_the_comparison_lets_it_finish(self) -> None:
        outcomes = self.stop_during_comparison("50s")
        self.assertEqual(outcomes, [("spool/a", "delivered"), ("spool/b", "delivered")])
        self.assertEqual((self.read_lines("runs"), self.list_entries("spool")), (["a", "b"], []))

    def test_unfinished_comparison_delivers_nothing(self) -> None:
        self.stop_during_comparison("0")
        self.assertEqual((self.count_pending_messages(), self.read_lines("runs")), (2, []))
        self.check_files_are_only_removed("--raw")

    def check_unreadable_input(self, *options: str) -> None:
        arguments = ["--outbox=out", "--raw", "spool", *options]
        self.write_file("spool/a", b"a").chmod(0o1644)
        self.fill_outbox(1, "--raw", "spool", *options)
        self.start_logging_receiver()
        sender = self.start_sender(*arguments, prefix=inject_faults("end_of_file:0:5"))
        self.assertEqual((sender.wait_for_exit(), self.read_lines("runs")), (1, ["a"]))
        self.assertEqual(list_outcomes(self.send_files(*arguments)), [("spool/a", "delivered")])
        self.assertEqual(self.read_lines("runs"), ["a"])

    def test_unreadable_input(self) -> None:
        self.check_unreadable_input("--remove")

    def test_unreadable_input_without_remove(self) -> None:
        self.check_unreadable_input()

    def check_file_that_is_open_at_the_start(self, *options: str) -> None:
        self.store_files(*options)
        with open(self.directory / "spool/b", "ab"):
            sender = self.start_sender(*OPTIONS, "--watch", *options)
            self.write_file("spool/.c", b"c").rename(self.directory / "spool/c")
            wait_until(lambda: self.count_pending_messages() == 3)
        self.start_logging_receiver()
        wait_until(lambda: not self.list_entries("spool"))
        self.assertEqual((sender.stop(), self.read_lines("runs")), (0, ["a", "b", "c"]))

    def test_raw_file_that_is_open_at_the_start(self) -> None:
        self.check_file_that_is_open_at_the_start("--raw")

    def test_named_file_that_is_open_at_the_start(self) -> None:
        self.check_file_that_is_open_at_the_start()

    def test_file_that_appears_while_its_message_is_pending(self) -> None:
        self.store_files("--raw")
        self.run_program("sh", "-ec", "mv spool unmounted; mkdir spool; printf c > spool/c")
        sender = self.start_sender(*OPTIONS, "--watch", "--raw")
        wait_until(lambda: self.count_pending_messages() == 3)
        self.run_program("sh", "-ec", "mv unmounted/* spool")
        descriptors = f"/proc/{sender.child.pid}/fd"
        wait_until(
            lambda: "spool/a" in self.run_program("sh", "-c", f"ls -l {descriptors}; :").stdout
        )
        self.start_logging_receiver()
        wait_until(lambda: not self.list_entries("spool"))
        self.assertEqual((sender.stop(), self.read_lines("runs")), (0, ["a", "b", "c"]))


class FailedRemovalTest(RetainedSourceCase):
    def check_failed_removal(self, size: int, *options: str) -> None:
        for name in "ab":
            self.write_file(f"spool/{name}", name.encode() * size)
        self.start_logging_receiver()
        for _ in range(2):
            sender = self.start_sender(*OPTIONS, *options, prefix=inject_faults("renameat2:0:13"))
            self.assertEqual((sender.wait_for_exit(), self.list_entries("spool")), (1, ["a", "b"]))
        self.check_files_are_only_removed(*options)

    def test_raw_file(self) -> None:
        self.check_failed_removal(1, "--raw")

    def test_file_of_several_parts(self) -> None:
        self.check_failed_removal(2 * MIB)

    def test_unknown_raw_file_is_never_sent_without_a_flag(self) -> None:
        self.write_file("spool/a", b"a")
        arguments = [*OPTIONS, "--raw"]
        receiver = self.start_script("kill -9 $PPID", "--directory=inbox")
        sender = self.start_sender(*arguments)
        receiver.child.wait(TIMEOUT)
        sender.kill()
        # This run cancels the message, whose outcome only the receiver can decide.
        self.send_files(*arguments, "--expire-after=1ms", "--timeout=1s", status=1)
        receiver = self.start_receiver("--directory=inbox")
        self.assertEqual(self.send_files(*arguments, status=1)[0]["outcome"], "unknown")
        receiver.stop()
        program = BIN_DIRECTORY / "reject_messages"
        aggregator = self.start_program(program, *self.list_pem_files("agg"), self.address, "0")
        self.assertEqual(self.send_files(*arguments, status=1)[0]["outcome"], "unknown")
        aggregator.kill()
        self.start_script("echo $PULLWIRE_REDELIVERED >> flags")
        self.send_files(*arguments)
        self.assertEqual((self.read_lines("flags"), self.list_entries("out/sources")), (["1"], []))
