"""`send --retention`."""

import shutil
import sqlite3

from command_case import BIN_DIRECTORY, Process, parse_records, read_tree, wait_until
from transfer_case import MIB, TransferCase

RETENTION = ["--outbox=out", "--retention=1h"]


class SendRetentionTest(TransferCase):
    def start_aggregator(self) -> Process:
        program = BIN_DIRECTORY / "sqlite_aggregator"
        process = self.start_program(program, *self.list_pem_files("agg"), self.address, "a.db")
        process.wait_for_output(process.read_output)
        return process

    def test_run_without_files_replays_those_that_were_removed(self) -> None:
        aggregator = self.start_aggregator()
        database = sqlite3.connect(self.directory / "a.db")
        backup = sqlite3.connect(":memory:")
        self.addCleanup(database.close)
        self.addCleanup(backup.close)
        database.backup(backup)
        self.write_file("a.toml", b'[send]\noutbox = "out"\nretention = "1h"\nraw = true\n')
        for name in ("first", "second"):
            self.send_files("-c", "a.toml", "--remove", self.write_file(name, name.encode()))
        aggregator.stop()
        backup.backup(database)
        self.run_command("store", "promote", "--replay", "sqlite:a.db")
        self.start_aggregator()
        self.send_files("-c", "a.toml")
        payloads = database.execute("SELECT payload FROM ledger ORDER BY payload").fetchall()
        self.assertEqual(payloads, [(b"first",), (b"second",)])

    def test_restored_inbox_gets_its_files_again(self) -> None:
        receiver = self.start_receiver("--directory=inbox")
        self.send_files(*RETENTION, self.write_file("source/a", b"a"))
        receiver.stop()
        shutil.copytree(self.directory / "inbox", self.directory / "backup")
        receiver = self.start_receiver("--directory=inbox")
        self.send_files(*RETENTION, self.write_file("source/b", b"b" * 3 * MIB))
        receiver.stop()
        self.run_program("sh", "-c", "rm -r inbox; mv backup inbox")
        self.run_command("store", "promote", "--replay", "directory:inbox/.receipts")
        self.start_receiver("--directory=inbox")
        self.send_files(*RETENTION)
        self.assertTrue(read_tree(self.inbox) == read_tree(self.directory / "source"))

    def test_run_fails_if_it_cannot_replay_or_an_outcome_changes(self) -> None:
        self.start_receiver("--directory=inbox").stop()
        shutil.copytree(self.directory / "inbox", self.directory / "backup")
        receiver = self.start_script("true", "--directory=inbox")
        self.send_files(*RETENTION, self.write_file("a", b"a"))
        receiver.stop()
        self.run_program("sh", "-c", "rm -r inbox; mv backup inbox")
        self.run_command("store", "promote", "--replay", "directory:inbox/.receipts")
        self.assertFalse(self.send_files(*RETENTION, "--timeout=1ms", status=1)[-1]["complete"])
        self.start_script("exit 3", "--directory=inbox")
        self.assertEqual(self.send_files(*RETENTION, status=1)[-1]["changed_outcomes"], 1)
        self.send_files(*RETENTION)

    def test_top_shows_the_retained_messages(self) -> None:
        self.start_receiver("--directory=inbox")
        self.write_file("spool/a", b"a")
        sender = self.start_sender(
            *RETENTION, "--watch", "--remove", "--metrics=127.0.0.1:0", "spool"
        )
        top = [
            "top",
            "--once",
            "--interval=1ms",
            f"127.0.0.1:{sender.wait_for_record('metrics')['port']}",
        ]

        def read_peers() -> list[tuple[int, float]]:
            (record,) = parse_records(self.run_command(*top, "--json").stdout)
            return [
                (peer["retained_messages"], peer["replay_window_seconds"])
                for peer in record["peers"]
            ]

        wait_until(lambda: read_peers() == [(1, 3600)])
        self.assertRegex(self.run_command(*top).stdout, "retains 1 messages .* last 3600.0 s")

    def test_backlog_stays_in_the_spool(self) -> None:
        with self.write_file("large", b"").open("wb") as file:
            file.truncate(256 * MIB)
        options = ["--timeout=3s", "--drain-timeout=0", "large"]
        self.send_files(*RETENTION, *options, status=1)
        outbox_size = sum(path.stat().st_size for path in (self.directory / "out").iterdir())
        self.assertLess(outbox_size, 128 * MIB)

    def test_retention_without_an_outbox_is_a_usage_error(self) -> None:
        source = self.write_file("a", b"a")
        result = self.run_command("send", "--retention=1h", "--to=agg:7400", source, status=2)
        self.assertIn("--retention needs --outbox", result.stderr)
