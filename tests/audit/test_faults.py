"""Short audit runs. run_audit.py makes long ones."""

import tempfile
import unittest
from pathlib import Path

from checker import check_journal, count_records
from cluster import Cluster
from ownership_steps import OwnershipSchedule


class FaultTest(unittest.TestCase):
    def check_steps(self, mode: str, step_names: list[str], *expected_records: str) -> None:
        """Runs an episode for each of `step_names`, which must lead to `expected_records`."""
        cluster = Cluster(Path(self.enterContext(tempfile.TemporaryDirectory())), mode, seed=1)
        schedule = OwnershipSchedule(cluster, max_wait=0.2)
        schedule.run_episodes([getattr(schedule, name) for name in step_names])
        self.assertEqual(check_journal(cluster.journal.records), [])
        counts = count_records(cluster.journal.records)
        # "handed 0" is an unflagged hand-over: flagging every one would satisfy the checker.
        common_records = ("outcome delivered", "outcome rejected", "release", "handed 0")
        for name in (*common_records, *expected_records):
            self.assertGreater(counts[name], 0, name)

    def test_receipts_in_memory(self) -> None:
        self.check_steps("memory", ["cut_one_path", "wipe_disk"], "copied")

    def test_receipts_in_a_directory(self) -> None:
        self.check_steps("directory", ["isolate_gateway", "restore_disk", "clone_outbox"], "copied")

    def test_database_rolled_back_under_running_receivers(self) -> None:
        self.check_steps(
            "postgres_transaction", ["roll_back_running_database"], "receipts_lost", "ledger"
        )

    def test_receipts_in_a_sqlite_transaction(self) -> None:
        self.check_steps("sqlite_transaction", ["lose_packets"], "ledger")

    def test_takeover_and_change_of_members(self) -> None:
        self.check_steps("postgres", ["settle_after_takeover", "change_members"], "holding")

    def test_failing_message_and_unacknowledged_report(self) -> None:
        steps = ["fail_one_message", "ignore_outbox_behind"]
        self.check_steps("directory", steps, "delivery_failing", "outbox_behind")
