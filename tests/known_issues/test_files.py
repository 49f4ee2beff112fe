"""Known issues of `pullwire send` and `pullwire receive`."""

from expected_failure import check_known_issue
from transfer_case import TransferCase

LOG_FLAG = "echo $PULLWIRE_REDELIVERED >> flags"


class FileTest(TransferCase):
    def test_repeat_unflagged_after_snapshot(self) -> None:
        self.start_script(LOG_FLAG, "--directory=inbox").stop()
        self.write_file("x", b"x")
        # The first hand-over goes to a copy, which leaves `inbox` as a rollback would.
        self.run_program("cp", "-a", "inbox", "discarded")
        for directory in ("discarded", "inbox"):
            receiver = self.start_script(LOG_FLAG, f"--directory={directory}")
            self.send_files("x")
            receiver.stop()
        check_known_issue(self.read_lines("flags")[-1] == "1", "the repeat is not flagged")
