"""Known issues of `pullwire send` and `pullwire receive`."""

import errno
import shutil

from command_case import inject_faults, wait_until
from expected_failure import check_known_issue, poll_condition
from transfer_case import TransferCase


class FileTest(TransferCase):
    def setUp(self) -> None:
        super().setUp()
        self.write_file("x", b"x")

    def deliver_file(self, receive_options: list[str], *send_arguments: str) -> None:
        """Starts a receiver that logs each flag, runs `send`, and stops the receiver."""
        receiver = self.start_script("echo $PULLWIRE_REDELIVERED >> flags", *receive_options)
        self.send_files(*send_arguments)
        receiver.stop()

    def check_last_flag(self) -> None:
        check_known_issue(self.read_lines("flags")[-1] == "1", "the repeat is not flagged")

    def test_raw_repeat_unflagged_after_restart(self) -> None:
        self.deliver_file([], "x", "--raw")
        self.deliver_file([], "x", "--raw")
        self.check_last_flag()

    def test_repeat_unflagged_after_deleted_directory(self) -> None:
        self.deliver_file(["--directory=inbox"], "x")
        shutil.rmtree(self.directory / "inbox")
        self.deliver_file(["--directory=inbox"], "x")
        self.check_last_flag()

    def test_repeat_unflagged_after_restored_history(self) -> None:
        history = self.directory / "inbox/.receipts/files.db"
        self.deliver_file(["--directory=inbox"], "-")
        backup = history.read_bytes()
        self.deliver_file(["--directory=inbox"], "x")
        history.write_bytes(backup)
        self.deliver_file(["--directory=inbox"], "x")
        self.check_last_flag()

    def test_stored_outcome_ignores_headers(self) -> None:
        receiver = self.start_script("echo $PULLWIRE_HEADER_LEDGER >> runs")
        arguments = ["x", "--outbox=out", "--header=ledger=test"]
        sender = self.start_with_full_stdout("send", *self.list_sender_options(), *arguments)
        receiver.wait_for_record("file")
        wait_until(lambda: self.count_pending_messages() == 0)
        sender.kill()
        sender.wait()
        self.send_files("x", "--outbox=out", "--header=ledger=live")
        runs = self.read_lines("runs")
        check_known_issue("live" in runs, f"ledger=live is `delivered`, but the runs are {runs}")

    def test_blocked_program_delays_stop(self) -> None:
        options = ["--credentials=pki/agg", f"--listen={self.address}", "--directory=inbox"]
        program = ["sh", "-c", "touch started; cat"]
        receiver = self.start_with_full_stdout("receive", *options, "--", *program)
        self.start_sender("x")
        wait_until((self.directory / "started").exists)
        receiver.terminate()
        has_exited = poll_condition(lambda: receiver.poll() is not None)
        check_known_issue(has_exited, "receive still runs after --drain-timeout")

    def test_remove_replaces_copy_of_other_user(self) -> None:
        self.start_receiver("--directory=inbox", prefix=inject_faults(f"futimens:1:{errno.EPERM}"))
        self.run_program("cp", "-p", self.write_file("inbox/gw1/x", b"x"), "x")
        inode = (self.inbox / "x").stat().st_ino
        self.send_files("x", "--remove")
        check_known_issue((self.inbox / "x").stat().st_ino == inode, "the copy was replaced")
