"""Known issues of the command after an upgrade, a rollback or a restore."""

import json
import shutil
from pathlib import Path

from expected_failure import check_known_issue
from transfer_case import TransferCase, list_outcomes

RECEIPTS_FIXTURE = Path(__file__).resolve().parents[1] / "store/fixtures/receipts-v2"


class RestoreTest(TransferCase):
    def test_second_upgrade_leaves_repeat_unflagged(self) -> None:
        script = "echo $PULLWIRE_REDELIVERED >> flags"
        (self.directory / "inbox/.receipts").mkdir(parents=True)
        restore_command = "cp", *RECEIPTS_FIXTURE.iterdir(), "inbox/.receipts"
        self.run_program(*restore_command)
        self.start_script(script, "--directory=inbox").stop()
        self.run_program(*restore_command)
        self.write_file("x", b"x")
        # The first hand-over imitates 0.1.0, which does not write `inbox/.receipts/files.db`.
        for directory in ("discarded", "inbox"):
            receiver = self.start_script(script, f"--directory={directory}")
            self.send_files("x")
            receiver.stop()
        check_known_issue(self.read_lines("flags")[-1] == "1", "the repeat is not flagged")

    def check_audit_gap(self) -> None:
        """Sends a third file, and checks that the log has every record or lists a gap."""
        self.send_files(self.write_file("z", b"z"), "--audit=audit")
        output = self.run_command("inspect", "audit", "--export", "--json").stdout
        summary = json.loads(output.splitlines()[-1])
        is_correct = summary["matching_records"] >= 3 or summary["gaps"] > 0
        check_known_issue(is_correct, f"3 files were delivered, and the summary is {summary}")

    def test_restored_audit_log_lists_no_gap(self) -> None:
        self.start_receiver("--directory=inbox")
        self.send_files(self.write_file("x", b"x"), "--audit=audit")
        self.run_program("cp", "-a", "audit", "backup")
        self.send_files(self.write_file("y", b"y"), "--audit=audit")
        shutil.rmtree(self.directory / "audit")
        self.run_program("cp", "-a", "backup", "audit")
        self.check_audit_gap()

    def test_run_without_audit_log_lists_no_gap(self) -> None:
        self.start_receiver("--directory=inbox")
        self.send_files(self.write_file("x", b"x"), "--audit=audit")
        self.send_files(self.write_file("y", b"y"))
        self.check_audit_gap()

    def test_outbox_of_the_first_release_fails_the_send(self) -> None:
        fixture = (
            Path(__file__).resolve().parents[1] / "command/fixtures/unacknowledged-0.1.0.tar.gz"
        )
        self.run_program("tar", "--no-same-owner", "-xf", fixture)
        self.start_receiver("--directory=inbox")
        sender = self.start_sender("--outbox=out")
        status = sender.wait_for_exit()
        outcomes = list_outcomes(sender.find_records("file"))
        check_known_issue(status == 0, f"the exit status is {status}, with {outcomes}")
