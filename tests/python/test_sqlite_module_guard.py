"""Connections of Python's sqlite3 module follow the first rule of stores/sqlite_wal_guard.hpp."""

import contextlib
import sqlite3
import subprocess
import sys

from command_case import TIMEOUT
from endpoint_case import EndpointCase

# Holds the checkpoint lock, which is byte 121 of the WAL index, as a paused checkpoint does.
HOLD_CHECKPOINT_LOCK = """
import fcntl, sys
index = open(sys.argv[1], "r+b")
fcntl.lockf(index, fcntl.LOCK_EX, 1, 121)
print("locked", flush=True)
sys.stdin.read()
"""


class SqliteModuleGuardTest(EndpointCase):
    def test_wal_is_reset_only_when_no_checkpoint_runs(self) -> None:
        path = self.directory / "ledger.db"
        database = self.enterContext(contextlib.closing(sqlite3.connect(path, TIMEOUT)))
        database.executescript(
            "PRAGMA journal_mode = WAL; CREATE TABLE ledger (payload); PRAGMA wal_checkpoint"
        )

        def commit_and_read_salt() -> bytes:
            database.executescript("INSERT INTO ledger VALUES (1); PRAGMA wal_checkpoint")
            return path.with_name("ledger.db-wal").read_bytes()[16:24]

        salt = commit_and_read_salt()
        command = [sys.executable, "-c", HOLD_CHECKPOINT_LOCK, f"{path}-shm"]
        with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as process:
            assert process.stdout is not None
            self.assertEqual(process.stdout.readline(), b"locked\n")
            self.assertEqual(commit_and_read_salt(), salt)
        database.executescript("PRAGMA wal_checkpoint")
        self.assertNotEqual(commit_and_read_salt(), salt)

    def test_databases_without_a_file_still_open(self) -> None:
        for name in [":memory:", ""]:
            with contextlib.closing(sqlite3.connect(name)) as database:
                database.executescript("CREATE TABLE ledger AS SELECT 7")
                self.assertEqual(database.execute("SELECT * FROM ledger").fetchall(), [(7,)])
