"""This build against the one in PULLWIRE_OTHER_TREE. check_commit.sh runs it."""

import contextlib
import os
import re
import sqlite3
import sys
from pathlib import Path

from command_case import BIN_DIRECTORY, SOURCE_DIRECTORY, Argument, CommandCase, Process, wait_until

OTHER_TREE = Path(os.environ["PULLWIRE_OTHER_TREE"])
OTHER_BIN_DIRECTORY = OTHER_TREE / "build/release/bin"
# The example's own table, where it has no key yet. The library migrates its tables by itself.
ADD_LEDGER_KEY = """
    ALTER TABLE ledger ADD COLUMN submission_count BIGINT DEFAULT 1;
    CREATE UNIQUE INDEX ledger_key ON ledger (sender_name, batch_number);
"""


def read_wire_version(tree: Path) -> str:
    header = (tree / "src/wire/packet_header.hpp").read_text()
    return str(re.findall(r"kProtocolVersion = (\d+)", header)[0])


class WireTest(CommandCase):
    def check_transfer(self, sender_directory: Path, receiver_directory: Path) -> None:
        """Equal wire versions deliver. Different ones refuse each other by name."""
        options = ["--credentials=pki/agg", f"--listen={self.address}", "--directory=inbox"]
        receiver = self.start_program(
            receiver_directory / "pullwire", "receive", "--json", *options
        )
        receiver.wait_for_record("listening")
        source = self.write_file("file", os.urandom(10 * 2**20))
        target = self.directory / "inbox/gw1/file"
        command: list[Argument] = [sender_directory / "pullwire", "send", source]
        command += self.list_sender_options()
        if read_wire_version(OTHER_TREE) == read_wire_version(SOURCE_DIRECTORY):
            self.run_program(*command)
            self.assertTrue(target.read_bytes() == source.read_bytes())
        else:
            self.start_program(*command).wait_for_error("uses protocol version")
            self.assertFalse(target.exists())

    def test_this_sender_with_the_other_receiver(self) -> None:
        self.check_transfer(BIN_DIRECTORY, OTHER_BIN_DIRECTORY)

    def test_other_sender_with_this_receiver(self) -> None:
        self.check_transfer(OTHER_BIN_DIRECTORY, BIN_DIRECTORY)


class UpgradeTest(CommandCase):
    def start_aggregator(self, bin_directory: Path) -> Process:
        program = bin_directory / "sqlite_aggregator"
        return self.start_program(program, *self.list_pem_files("agg"), self.address, "ledger.db")

    def make_gateway_command(self, bin_directory: Path, batch_count: int) -> list[Argument]:
        arguments = ["outbox", str(batch_count), "500", "agg", self.address]
        return [bin_directory / "durable_gateway", *self.list_pem_files("gw1"), *arguments]

    def is_in_outbox(self, batch_number: int) -> bool:
        with contextlib.suppress(FileNotFoundError):
            paths = (self.directory / "outbox").iterdir()
            return any(f"batch {batch_number}.".encode() in path.read_bytes() for path in paths)
        return False

    def test_upgrade_after_kills_loses_and_repeats_nothing(self) -> None:
        aggregator = self.start_aggregator(OTHER_BIN_DIRECTORY)
        gateway = self.start_program(*self.make_gateway_command(OTHER_BIN_DIRECTORY, 10**9))
        gateway.wait_for_output(lambda: gateway.read_output().count("\n") >= 500)
        aggregator.kill()
        database = sqlite3.connect(self.directory / "ledger.db")
        self.addCleanup(database.close)

        def count_rows() -> int:
            return int(database.execute("SELECT count(*) FROM ledger").fetchall()[0][0])

        old_row_count = count_rows()
        wait_until(lambda: self.is_in_outbox(old_row_count + 400))
        gateway.kill()
        if "submission_count" not in [
            row[1] for row in database.execute("PRAGMA table_info(ledger)")
        ]:
            database.executescript(ADD_LEDGER_KEY)

        self.start_aggregator(BIN_DIRECTORY)
        # With a batch count of 1, the gateway sends only what its outbox has.
        outcomes = gateway.read_output()
        outcomes += self.run_program(*self.make_gateway_command(BIN_DIRECTORY, 1)).stdout
        # The kill may have interrupted the last commit of the outbox.
        self.assertGreater(count_rows(), old_row_count + 200)
        print(f"{old_row_count} old rows, {count_rows() - old_row_count} pending messages")
        batch_count = count_rows() + 200
        outcomes += self.run_program(*self.make_gateway_command(BIN_DIRECTORY, batch_count)).stdout
        self.write_file("gw1.out", outcomes.encode())
        checker = SOURCE_DIRECTORY / "examples/ledger/check_ledger.py"
        self.run_program(
            sys.executable, checker, "sqlite", "ledger.db", str(batch_count), "gw1.out"
        )
