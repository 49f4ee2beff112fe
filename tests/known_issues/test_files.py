"""Known issues of `pullwire send` and `pullwire receive`."""

import errno

from command_case import COMMAND, inject_faults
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

    def test_full_spool_never_drains(self) -> None:
        self.start_receiver("--directory=inbox")
        path = self.write_file("x", b"x")
        rules = (f"{call}:0:{errno.ENOSPC}" for call in ("renameat2", "staging_directory"))
        self.start_sender("x", "--remove", prefix=inject_faults(*rules)).wait_for_exit()
        self.assertTrue((self.inbox / "x").exists())
        check_known_issue(not path.exists(), "the delivered file keeps the disk full")

    def test_doctor_ignores_stored_revocations(self) -> None:
        self.start_receiver("--directory=inbox")
        self.run_command("cert", "revoke", "agg")
        self.write_file("a.toml", b'[send]\noutbox = "out"\n')
        options = ["--config=a.toml", *self.list_sender_options()]
        self.run_command(
            "send", *options, "--revocation-list=pki/revocation_list.pem", "-", status=1
        )
        status = self.start_program(COMMAND, "doctor", *options).wait_for_exit()
        check_known_issue(status == 1, "doctor passes a receiver that send refuses")
