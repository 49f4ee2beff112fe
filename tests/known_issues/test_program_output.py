"""Known issues of the output of a program that `pullwire receive` runs."""

from command_case import wait_until
from expected_failure import check_known_issue, poll_condition
from transfer_case import TransferCase


class ProgramOutputTest(TransferCase):
    def test_unread_output_blocks_program(self) -> None:
        options = ["--credentials=pki/agg", f"--listen={self.address}", "--directory=inbox"]
        self.start_with_full_stdout("receive", *options, "--", "sh", "-c", "touch started; cat")
        sender = self.start_sender(self.write_file("x", b"x"))
        wait_until((self.directory / "started").exists)
        is_confirmed = poll_condition(lambda: sender.find_records("file"))
        check_known_issue(is_confirmed, "the file waits for a reader of the program's output")
