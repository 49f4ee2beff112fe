"""A file is flagged unless it was made after `receive` opened its history."""

import os
import shutil
import sqlite3
import time
from contextlib import closing
from pathlib import Path

from command_case import inject_faults, wait_until
from transfer_case import MIB, TransferCase

LOG_FLAG = "printf $PULLWIRE_REDELIVERED >> flags"
DIRECTORY = ["--directory=inbox"]
RECEIPTS_FIXTURE = Path(__file__).resolve().parents[1] / "store/fixtures/receipts-v2"


class HistoryCase(TransferCase):
    def deliver_files(self, receive_options: list[str], names: str, *send_options: str) -> str:
        """Starts a receiver, creates those of the files `names` that are new, and returns flags."""
        receiver = self.start_script(LOG_FLAG, *receive_options)
        flags = self.write_file("flags", b"")
        for name in names:
            if not (self.directory / name).exists():
                self.write_file(name, b"x")
        self.send_files(*names, *send_options)
        receiver.stop()
        return flags.read_text()


class HistoryTest(HistoryCase):
    def test_raw_repeat_is_flagged_after_a_restart_without_a_directory(self) -> None:
        self.assertEqual(self.deliver_files([], "a", "--raw"), "0")
        self.assertEqual(self.deliver_files([], "ab", "--raw"), "10")

    def test_raw_file_of_the_largest_size_is_flagged_only_as_a_repeat(self) -> None:
        receiver = self.start_script(LOG_FLAG)
        self.send_files("--raw", self.write_file("a", bytes(4 * MIB)))
        receiver.stop()
        self.assertEqual(self.read_lines("flags"), ["0"])
        self.assertEqual(self.deliver_files([], "a", "--raw"), "1")

    def test_repeat_is_flagged_after_a_snapshot_of_the_file_system_returns(self) -> None:
        self.deliver_files(DIRECTORY, "a")
        # The first hand-over goes to a copy, which leaves `inbox` as a rollback would.
        self.run_program("cp", "-a", "inbox", "discarded")
        self.assertEqual(self.deliver_files(["--directory=discarded"], "b"), "0")
        self.assertEqual(self.deliver_files(DIRECTORY, "bc"), "10")

    def test_repeat_is_flagged_after_a_rollback_to_the_first_release(self) -> None:
        (self.directory / "inbox/.receipts").mkdir(parents=True)
        restore_command = "cp", *RECEIPTS_FIXTURE.iterdir(), "inbox/.receipts"
        self.run_program(*restore_command)
        self.start_receiver(*DIRECTORY).stop()
        self.run_program(*restore_command)
        # This hand-over imitates 0.1.0, which does not write `inbox/.receipts/files.db`.
        self.assertEqual(self.deliver_files(["--directory=discarded"], "a"), "0")
        self.assertEqual(self.deliver_files(DIRECTORY, "ab"), "10")

    def test_copy_that_is_newer_than_a_lost_history_is_a_flagged_repeat(self) -> None:
        script = "echo $PULLWIRE_MESSAGE_ID $PULLWIRE_REDELIVERED >> runs"
        for options, time_text in (([], "now"), (["--raw"], "now"), ([], "tomorrow")):
            receiver = self.start_script(script)
            self.write_file("runs", b"")
            self.run_program("touch", "-d", time_text, self.write_file("original/x", b"x"))
            self.send_files("original", *options)
            receiver.stop()
            receiver = self.start_script(script)
            self.run_program("sh", "-ec", "rm -rf copy; cp -a original copy")
            self.send_files("copy", *options)
            receiver.stop()
            first_run, second_run = self.read_lines("runs")
            self.assertEqual(second_run, first_run.split()[0] + " 1", (options, time_text))

    def test_new_file_that_is_renamed_into_the_spool_is_not_flagged(self) -> None:
        self.start_script(LOG_FLAG, *DIRECTORY)
        path = self.write_file(".x", b"x")
        while path.stat().st_ctime_ns == path.stat().st_mtime_ns:
            path.chmod(0o640)
        self.send_files(path.rename(self.directory / "x"))
        self.assertEqual(self.read_lines("flags"), ["0"])

    def test_new_file_whose_writer_sets_the_current_time_is_not_flagged(self) -> None:
        self.start_script(LOG_FLAG, *DIRECTORY)
        for lead in (0, 1):
            path = self.write_file(f"spool/{lead}", b"x")
            os.utime(path, (time.time() + lead,) * 2)
        self.send_files("spool")
        self.assertEqual(self.read_lines("flags"), ["00"])

    def test_new_file_is_not_flagged_for_the_backlog_of_another_run(self) -> None:
        self.start_sender(self.write_file("old", bytes(16 * MIB)))
        # The backlog must be older than the history.
        time.sleep(1)
        receiver = self.start_script(LOG_FLAG, *DIRECTORY, "--link-rate=8Mbit")
        wait_until(lambda: self.list_partial_files(receiver))
        self.send_files(self.write_file("new", b"x"))
        self.assertEqual(self.read_lines("flags"), ["0"])

    def test_repeat_is_flagged_after_the_directory_was_deleted(self) -> None:
        self.assertEqual(self.deliver_files(DIRECTORY, "a"), "0")
        shutil.rmtree(self.directory / "inbox")
        self.assertEqual(self.deliver_files(DIRECTORY, "ab"), "10")

    def test_repeat_is_flagged_after_a_restore(self) -> None:
        self.deliver_files(DIRECTORY, "a")
        for names, script in (
            ("bc", "cp backup/files.db inbox/.receipts"),
            ("de", "cp -p backup/files.db* inbox/.receipts"),
            ("jk", "cp backup/files.db* inbox/.receipts"),
            ("fg", "cp backup/* inbox/.receipts"),
            ("lm", "rm inbox/.receipts/receipts.stamp"),
            ("hi", "rm -r inbox/.receipts; cp -a backup inbox/.receipts"),
        ):
            self.run_program("sh", "-c", "rm -rf backup; cp -a inbox/.receipts backup")
            self.assertEqual(self.deliver_files(DIRECTORY, names[0]), "0")
            self.run_program("sh", "-c", script)
            self.assertEqual(self.deliver_files(DIRECTORY, names), "10", script)

    def test_restore_under_the_log_of_a_killed_receiver_is_noticed(self) -> None:
        self.deliver_files(DIRECTORY, "a")
        database = self.directory / "inbox/.receipts/files.db"
        backup = database.read_bytes()
        receiver = self.start_script("true", *DIRECTORY)
        self.write_file("b", b"x")
        self.send_files("-")
        receiver.kill()
        # File times advance in ticks of up to 10 ms.
        time.sleep(0.05)
        database.write_bytes(backup)
        self.assertEqual(self.deliver_files(DIRECTORY, "bc"), "10")

    def test_restore_under_a_running_receiver_stops_no_sender(self) -> None:
        database = self.directory / "inbox/.receipts/files.db"
        for index, copy_options in enumerate(([], ["--remove-destination"])):
            self.start_receiver(*DIRECTORY).stop()
            shutil.copy(database, self.directory / "backup")
            with closing(sqlite3.connect(self.directory / "backup")) as backup, backup:
                rows = [(f"{index} {row}".encode(), int(time.time())) for row in range(1000)]
                backup.executemany("INSERT INTO files VALUES (?, ?, '', 0, '')", rows)
            receiver = self.start_receiver(*DIRECTORY)
            path = self.write_file(f"x{index}", b"x")
            self.send_files(path)
            self.run_program("cp", *copy_options, "backup", database)
            wait_until(lambda: receiver.find_records("listening")[1:])
            self.send_files(path)
            receiver.stop()
            self.assertTrue(receiver.find_records("file")[1]["redelivered"])
            with closing(sqlite3.connect(database)) as history:
                self.assertEqual(history.execute("PRAGMA integrity_check").fetchall(), [("ok",)])

    def test_restored_history_of_the_previous_release_flags_older_files(self) -> None:
        self.write_file("a", b"x")
        # File times advance in ticks of up to 10 ms.
        time.sleep(0.05)
        self.extract_fixture("history-6d4566f.tar.gz")
        self.assertEqual(self.deliver_files(DIRECTORY, "a"), "1")

    def test_restart_and_kill_flag_only_the_files_that_were_waiting(self) -> None:
        receiver = self.start_script("true", *DIRECTORY)
        self.write_file("a", b"x")
        self.write_file("b", b"x")
        self.send_files("-")
        receiver.kill()
        for names in ("ac", "bd"):
            self.assertEqual(self.deliver_files(DIRECTORY, names), "10")

    def test_upgrade_flags_only_the_files_that_were_waiting(self) -> None:
        self.write_file("a", b"x")
        # File times advance in ticks of up to 10 ms.
        time.sleep(0.05)
        self.extract_fixture("history-6d4566f.tar.gz")
        self.assertEqual(self.deliver_files(DIRECTORY, "ab"), "10")

    def test_repeat_of_a_file_from_the_outbox_of_an_earlier_release_is_flagged(self) -> None:
        self.extract_fixture("half-sent-0.1.0.tar.gz")
        self.start_script(LOG_FLAG, *DIRECTORY)
        path = self.write_file("x", b"0123456789" * 250)
        self.send_files("--outbox=out")
        self.write_file("flags", b"")
        self.send_files(path)
        # File times advance in ticks of up to 10 ms.
        time.sleep(0.05)
        self.send_files(self.write_file("new", b"x"))
        self.assertEqual(self.read_lines("flags"), ["10"])

    def test_delayed_repeat_from_a_clock_that_is_ahead_is_flagged(self) -> None:
        prefix = inject_faults("clock:3600:ahead", "fsync:0:print")
        receiver = self.start_script(LOG_FLAG)
        path = self.write_file("x", b"x")
        self.assertEqual(self.start_sender(path, prefix=prefix).wait_for_exit(), 0)
        receiver.stop()
        sender = self.start_sender(path, prefix=prefix)
        sender.wait_for_record("fsync")
        # The message waits for longer after the history's start than the file existed before it.
        self.write_file("a.toml", b"[receive.senders.gw1]\npaused = true\n")
        receiver = self.start_script(LOG_FLAG, "--config=a.toml")
        time.sleep(time.time() - path.stat().st_mtime)
        self.write_file("a.toml", b"")
        self.run_command("reload", str(receiver.child.pid))
        self.assertEqual((sender.wait_for_exit(), self.read_lines("flags")), (0, ["01"]))
