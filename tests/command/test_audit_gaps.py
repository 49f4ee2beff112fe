"""Each outcome that the audit log of `send` lacks is inside one of the gaps that it lists."""

import errno
import shutil
import time
from collections.abc import Sequence
from datetime import datetime

from command_case import inject_faults, parse_records
from transfer_case import TransferCase


def parse_time(text: str | None, default: float) -> float:
    return default if text is None else datetime.fromisoformat(text).timestamp()


class AuditGapTest(TransferCase):
    def setUp(self) -> None:
        super().setUp()
        self.start_receiver("--directory=inbox")
        self.deliver_file("first", "--audit=audit")

    def deliver_file(self, name: str, *options: str, prefix: Sequence[str] = ()) -> float:
        """Returns a time at which that run of `send` had not yet ended."""
        sender = self.start_sender(self.write_file(name, b"x"), *options, prefix=prefix)
        self.assertEqual(sender.wait_for_exit(), 0)
        return (self.inbox / name).stat().st_ctime

    def check_gap(self, lost_time: float) -> None:
        """Checks that a `closed` gap includes `lost_time`, before and after one more run."""
        for record_count in (1, 2):
            output = self.run_command("inspect", "audit", "--export", "--json").stdout
            *records, summary = parse_records(output)
            self.assertEqual(summary["matching_records"], record_count)
            causes = [
                gap["cause"]
                for gap in records
                if gap["event"] == "gap"
                and parse_time(gap["begin_time"], 0) <= lost_time
                and lost_time <= parse_time(gap["end_time"], time.time())
            ]
            self.assertEqual(causes, ["closed"], output)
            self.deliver_file(f"later{record_count}", "--audit=audit")

    def test_restored_audit_log_lists_a_gap(self) -> None:
        self.run_program("cp", "-a", "audit", "backup")
        lost_time = self.deliver_file("lost", "--audit=audit")
        shutil.rmtree(self.directory / "audit")
        self.run_program("cp", "-a", "backup", "audit")
        self.check_gap(lost_time)

    def test_deleted_newest_segment_is_a_gap(self) -> None:
        lost_time = self.deliver_file("lost", "--audit=audit")
        max(self.directory.glob("audit/*.segment")).unlink()
        self.check_gap(lost_time)

    def test_run_without_the_audit_log_is_a_gap(self) -> None:
        self.check_gap(self.deliver_file("lost"))

    def test_run_without_a_free_name_starts_and_is_a_gap(self) -> None:
        prefix = inject_faults(f"audit_file:0:{errno.ENOSPC}")
        self.check_gap(self.deliver_file("lost", "--audit=audit", prefix=prefix))
