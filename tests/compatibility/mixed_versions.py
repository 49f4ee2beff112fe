"""This build against the one in PULLWIRE_OTHER_TREE. check_commit.sh runs it."""

import contextlib
import os
import re
import sqlite3
import sys
from pathlib import Path

from command_case import (
    BIN_DIRECTORY,
    SOURCE_DIRECTORY,
    TIMEOUT,
    Argument,
    CommandCase,
    Process,
    wait_until,
)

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


HAS_SAME_WIRE_VERSION = read_wire_version(OTHER_TREE) == read_wire_version(SOURCE_DIRECTORY)


def wait_for_version_mismatch(*processes: Process) -> None:
    for process in processes:
        process.wait_for_error("version_mismatch")
        process.wait_for_error("uses protocol version")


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
        if HAS_SAME_WIRE_VERSION:
            self.run_program(*command)
            self.assertTrue(target.read_bytes() == source.read_bytes())
        else:
            wait_for_version_mismatch(self.start_program(*command), receiver)
            self.assertFalse(target.exists())

    def test_this_sender_with_the_other_receiver(self) -> None:
        self.check_transfer(BIN_DIRECTORY, OTHER_BIN_DIRECTORY)

    def test_other_sender_with_this_receiver(self) -> None:
        self.check_transfer(OTHER_BIN_DIRECTORY, BIN_DIRECTORY)


class UpgradeTest(CommandCase):
    """Each order of the upgrade loses and repeats no batch, and raises no report."""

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

    def count_rows(self) -> int:
        return int(self.database.execute("SELECT count(*) FROM ledger").fetchall()[0][0])

    def add_ledger_key(self) -> None:
        columns = [row[1] for row in self.database.execute("PRAGMA table_info(ledger)")]
        if "submission_count" not in columns:
            self.database.executescript(ADD_LEDGER_KEY)

    def start_other_release(self) -> tuple[Process, Process]:
        """Returns its aggregator and gateway, once the ledger has rows."""
        aggregator = self.start_aggregator(OTHER_BIN_DIRECTORY)
        gateway = self.start_program(*self.make_gateway_command(OTHER_BIN_DIRECTORY, 10**9))
        gateway.wait_for_output(lambda: gateway.read_output().count("\n") >= 500)
        self.database = sqlite3.connect(self.directory / "ledger.db", TIMEOUT)
        self.addCleanup(self.database.close)
        return aggregator, gateway

    def wait_for_backlog(self) -> int:
        """Returns the number of rows, once the outbox has 400 further batches."""
        row_count = self.count_rows()
        wait_until(lambda: self.is_in_outbox(row_count + 400))
        return row_count

    def start_draining_gateway(self) -> Process:
        # With a batch count of 1, the gateway sends only what its outbox has.
        return self.start_program(*self.make_gateway_command(BIN_DIRECTORY, 1))

    def check_ledger(self, old_row_count: int, aggregator: Process, *gateways: Process) -> None:
        """Waits for the last of `gateways`, which drains the outbox, and sends further batches."""
        self.assertEqual(gateways[-1].wait_for_exit(), 0)
        # A kill may have interrupted the last commit of the outbox.
        self.assertGreater(self.count_rows(), old_row_count + 200)
        print(f"{old_row_count} old rows, {self.count_rows() - old_row_count} pending messages")
        batch_count = self.count_rows() + 200
        gateways += (self.start_program(*self.make_gateway_command(BIN_DIRECTORY, batch_count)),)
        self.assertEqual(gateways[-1].wait_for_exit(), 0)
        self.write_file("gw1.out", "".join(item.read_output() for item in gateways).encode())
        checker = SOURCE_DIRECTORY / "examples/ledger/check_ledger.py"
        self.run_program(
            sys.executable, checker, "sqlite", "ledger.db", str(batch_count), "gw1.out"
        )
        for process in (aggregator, *gateways):
            self.assertNotRegex(process.read_errors(), "receipts_lost|outbox_behind|storage_")

    def test_upgrade_after_kills(self) -> None:
        aggregator, gateway = self.start_other_release()
        aggregator.kill()
        row_count = self.wait_for_backlog()
        gateway.kill()
        self.add_ledger_key()
        aggregator = self.start_aggregator(BIN_DIRECTORY)
        self.check_ledger(row_count, aggregator, gateway, self.start_draining_gateway())

    def test_upgrade_of_the_aggregator_first(self) -> None:
        aggregator, gateway = self.start_other_release()
        aggregator.stop()
        row_count = self.wait_for_backlog()
        self.add_ledger_key()
        aggregator = self.start_aggregator(BIN_DIRECTORY)
        if not HAS_SAME_WIRE_VERSION:
            wait_for_version_mismatch(gateway, aggregator)
            self.assertEqual(self.count_rows(), row_count)
        gateway.stop()
        self.check_ledger(row_count, aggregator, gateway, self.start_draining_gateway())

    def test_upgrade_of_the_gateway_first(self) -> None:
        aggregator, gateway = self.start_other_release()
        aggregator.stop()
        row_count = self.wait_for_backlog()
        gateway.stop()
        aggregator = self.start_aggregator(OTHER_BIN_DIRECTORY)
        new_gateway = self.start_draining_gateway()
        if not HAS_SAME_WIRE_VERSION:
            wait_for_version_mismatch(new_gateway, aggregator)
            self.assertEqual(self.count_rows(), row_count)
        aggregator.stop()
        self.add_ledger_key()
        self.check_ledger(row_count, self.start_aggregator(BIN_DIRECTORY), gateway, new_gateway)
