"""The documented restore of a SQLite store, over the files of a killed receiver.

In each history, `cp` over the file would silently keep receipts without the row of `account`.
"""

import contextlib
import pathlib
import shutil
import sqlite3
import subprocess

import pullwire
import test_sqlite_faults
from endpoint_case import EndpointCase
from pullwire import EventKind, sql


def copy_with_backup_api(source_path: pathlib.Path, target_path: pathlib.Path) -> None:
    with contextlib.closing(sqlite3.connect(source_path)) as source:
        with contextlib.closing(sqlite3.connect(target_path)) as target:
            source.backup(target)


def dump_database(path: pathlib.Path) -> list[str]:
    with contextlib.closing(sqlite3.connect(path)) as database:
        return list(database.iterdump())


class SqliteRestoreTest(EndpointCase):
    run_query = test_sqlite_faults.SqliteFaultTest.run_query
    begin_read = test_sqlite_faults.SqliteFaultTest.begin_read
    open_endpoints = test_sqlite_faults.SqliteFaultTest.open_endpoints
    deliver_messages = test_sqlite_faults.SqliteFaultTest.deliver_messages

    def setUp(self) -> None:
        super().setUp()
        self.path, self.backup_path = self.directory / "ledger.db", self.directory / "backup.db"

    def insert_row_after_backup(self) -> None:
        self.run_query("CREATE TABLE account (credit)")
        self.open_endpoints()
        self.deliver_messages(1)
        copy_with_backup_api(self.path, self.backup_path)
        self.run_query("INSERT INTO account VALUES (5)")

    def copy_open_files(self) -> pathlib.Path:
        """Returns the path of a copy that is as a kill leaves it, and closes the receiver."""
        copy_path = self.directory / "copy.db"
        # Closing a descriptor in this process would drop SQLite's locks on the file.
        for suffix in ("", "-wal", "-shm"):
            subprocess.run(["cp", f"{self.path}{suffix}", f"{copy_path}{suffix}"], check=True)
        self.assertGreater(pathlib.Path(f"{copy_path}-wal").stat().st_size, 0)
        self.receiver.close(0)
        self.path.rename(self.directory / "retired.db")
        return copy_path

    def restore_backup(self) -> None:
        path = self.copy_open_files()
        copy_with_backup_api(self.backup_path, path)
        self.assertEqual(dump_database(path), dump_database(self.backup_path))
        self.receiver = self.open_receiver(receipts=sql.open_receipt_store(sql.Sqlite(path)))

    def check_loss_report(self) -> None:
        for endpoint in (self.receiver, self.sender):
            self.wait_for_event(endpoint, EventKind.RECEIPTS_LOST)

    def test_wal_has_only_commits_of_the_application(self) -> None:
        self.insert_row_after_backup()
        self.run_query("PRAGMA wal_checkpoint(TRUNCATE)")
        self.run_query("CREATE TABLE later AS SELECT 1")
        self.restore_backup()
        self.deliver_messages(1)

    def test_read_spans_the_last_receipt(self) -> None:
        self.insert_row_after_backup()
        self.run_query("PRAGMA wal_checkpoint(TRUNCATE)")
        self.begin_read()
        self.deliver_messages(1)
        self.restore_backup()
        self.check_loss_report()

    def test_large_wal_is_partly_checkpointed(self) -> None:
        self.insert_row_after_backup()
        reader = self.begin_read()
        self.deliver_messages(1)
        self.run_query("CREATE TABLE padding AS SELECT zeroblob(12000000)")
        self.run_query("PRAGMA wal_checkpoint(PASSIVE)")
        reader.rollback()
        self.restore_backup()
        self.check_loss_report()

    def test_read_since_upgrade_hides_no_restore_by_copying(self) -> None:
        shutil.copy(pathlib.Path(__file__).parent.parent / "store/fixtures/sqlite-v1.db", self.path)
        self.run_query("PRAGMA journal_mode = WAL")
        self.run_query("CREATE TABLE account (credit)")
        shutil.copy(self.path, self.backup_path)
        self.run_query("INSERT INTO account VALUES (5)")
        reader = self.begin_read()
        for _ in range(2):
            with self.assertRaisesRegex(pullwire.Error, "end all open reads"):
                sql.open_receipt_store(sql.Sqlite(self.path, busy_timeout=0))
        reader.rollback()
        self.open_endpoints()
        self.deliver_messages(2)
        path = self.copy_open_files()
        shutil.copy(self.backup_path, path)
        with self.assertRaisesRegex(pullwire.Error, "delete the -wal"):
            sql.open_receipt_store(sql.Sqlite(path))
