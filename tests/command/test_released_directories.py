"""The directories that commit 639a5f2 wrote with tests/compatibility/write_command_fixture.sh."""

import contextlib
import sqlite3

from command_case import parse_records, read_tree
from transfer_case import TransferCase


class ReleasedDirectoriesTest(TransferCase):
    def setUp(self) -> None:
        super().setUp()
        self.extract_fixture("directories-639a5f2.tar.gz")

    def read_history_keys(self) -> set[bytes]:
        path = self.directory / "inbox/.receipts/files.db"
        with contextlib.closing(sqlite3.connect(path)) as database:
            return {row[0] for row in database.execute("SELECT key FROM files")}

    def check_pending_files_arrive_once(self, *inputs: str) -> None:
        old_keys = self.read_history_keys()
        receiver = self.start_receiver("--directory=inbox", "--audit=audit")
        records = self.send_files("--outbox=out", *inputs)[:-1]
        self.assertEqual(receiver.stop(), 0)
        self.assertEqual([record["outcome"] for record in records], ["delivered"] * 2)
        self.assertEqual(len(receiver.find_records("file")), 2)
        self.assertTrue(read_tree(self.inbox) == read_tree(self.directory / "spool"))
        self.assertNotRegex(receiver.read_errors(), "receipts_lost|outbox_behind|storage_damaged")
        self.assertEqual(len(old_keys), 1)
        self.assertLess(old_keys, self.read_history_keys())

    def test_inspect_reports_the_age_of_pending_files_as_unknown(self) -> None:
        [record] = parse_records(self.run_command("inspect", "out", "--json").stdout)
        self.assertIsNone(record["peers"][0]["oldest_unconfirmed_seconds"])
        self.assertIn(", age unknown\n", self.run_command("inspect", "out").stdout)

    def test_pending_files_arrive_once(self) -> None:
        self.check_pending_files_arrive_once()

    def test_pending_files_that_are_named_again_arrive_once(self) -> None:
        self.check_pending_files_arrive_once("spool/small", "spool/large")

    def test_repeat_of_a_delivered_file_is_flagged(self) -> None:
        script = "cat > /dev/null; echo $PULLWIRE_FILE_NAME $PULLWIRE_REDELIVERED >> flags"
        self.start_script(script, "--directory=inbox")
        self.send_files("--outbox=out", "spool/delivered")
        self.assertIn("delivered 1", self.read_lines("flags"))
