"""The programs of examples/ledger, on SQLite, and the check of their ledger."""

import contextlib
import os
import shutil
import signal
import sqlite3
import subprocess
import sys
from pathlib import Path

from command_case import BIN_DIRECTORY, SOURCE_DIRECTORY, TIMEOUT, Argument, CommandCase, Process
from command_case import wait_until

CHECKER = SOURCE_DIRECTORY / "examples/ledger/check_ledger.py"


def pause_process(process: Process) -> None:
    process.child.send_signal(signal.SIGSTOP)
    os.waitpid(process.child.pid, os.WUNTRACED)


class LedgerCase(CommandCase):
    def setUp(self) -> None:
        super().setUp()
        self.receivers: list[str] = []
        self.primary = self.start_aggregator("agg")
        self.database = sqlite3.connect(self.directory / "ledger.db", isolation_level=None)
        self.addCleanup(self.database.close)

    def start_aggregator(self, name: str) -> Process:
        program = BIN_DIRECTORY / "sqlite_aggregator"
        process = self.start_program(
            program, *self.list_pem_files(name), "127.0.0.1:0", "ledger.db"
        )
        self.receivers += [name, process.wait_for_output(process.read_output).strip()]
        return process

    def make_gateway_command(self, batch_count: int, rate: int = 1000) -> list[Argument]:
        program = BIN_DIRECTORY / "durable_gateway"
        load = [str(batch_count), str(rate)]
        return [program, *self.list_pem_files("gw1"), "outbox", *load, *self.receivers]

    def run_gateway(self, batch_count: int) -> None:
        with (self.directory / "gw1.out").open("a") as outcomes:
            outcomes.write(self.run_program(*self.make_gateway_command(batch_count)).stdout)

    def check_ledger(self, batch_count: int, status: int = 0, database: str = "ledger.db") -> str:
        arguments = ["sqlite", database, str(batch_count), "gw1.out"]
        result = self.run_program(sys.executable, CHECKER, *arguments, status=status)
        return result.stdout + result.stderr


class GroupTest(LedgerCase):
    def test_gateway_reaches_a_member_that_is_no_seed(self) -> None:
        seed = list(self.receivers)
        self.run_command("cert", "issue", "agg2")
        self.start_aggregator("agg2")
        name, address = self.receivers[2:]
        database = ["--database=sqlite:ledger.db", "--group=ledger"]
        self.run_command("group", "add", name, f"--address={address}", *database)
        program = [BIN_DIRECTORY / "group_gateway", *self.list_pem_files("gw1"), "outbox"]
        outcomes = self.run_program(*program, "20", "1000", *seed).stdout
        self.primary.kill()
        outcomes += self.run_program(*program, "40", "1000", *seed).stdout
        self.write_file("gw1.out", outcomes.encode())
        self.assertEqual(self.check_ledger(40), "1 gateways, 40 rows, 0 violations\n")


class CheckerTest(LedgerCase):
    def test_reports_each_kind_of_violation(self) -> None:
        self.run_gateway(8)
        self.assertEqual(self.check_ledger(8), "1 gateways, 8 rows, 0 violations\n")
        self.database.executescript(
            """UPDATE ledger SET submission_count = 2 WHERE batch_number = 1;
               DELETE FROM ledger WHERE batch_number = 2;
               UPDATE ledger SET payload = zeroblob(length(payload)) WHERE batch_number = 3;"""
        )
        outcomes = self.directory / "gw1.out"
        outcomes.write_text(outcomes.read_text().replace("5 delivered\n", "4 unknown\n"))
        expected = [
            "gw1: 1 batches in the ledger more than once, starting with 1",
            "gw1: 1 batches delivered but not in the ledger, starting with 2",
            "gw1: 1 batches with a wrong payload, starting with 3",
            "gw1: 1 batches with an outcome other than delivered, starting with 4",
            "gw1: 1 batches without an outcome, starting with 5",
            "gw1: 1 batches outside 1 to BATCH_COUNT, starting with 8",
            "1 gateways, 7 rows, 6 violations",
        ]
        self.assertEqual(self.check_ledger(7, status=1).splitlines(), expected)

    def test_refuses_unreadable_input(self) -> None:
        self.write_file("gw1.out", b"\xef\xbb\xbf1 delivered\r\n")
        self.assertIn("unable to open", self.check_ledger(1, status=2, database="absent.db"))
        self.write_file("gw1.out", b"1 delivered\nagg: connected\n")
        self.assertIn("gw1.out:2: expected BATCH_NUMBER OUTCOME", self.check_ledger(1, status=2))


class GatewayTest(LedgerCase):
    def test_old_or_empty_outbox_repeats_no_batch(self) -> None:
        outbox, backup = self.directory / "outbox", self.directory / "backup"
        self.run_gateway(10)
        shutil.copytree(outbox, backup)
        self.run_gateway(20)
        shutil.rmtree(outbox)
        backup.rename(outbox)
        self.run_gateway(30)
        self.check_ledger(30)
        shutil.rmtree(outbox)
        self.run_gateway(40)
        self.check_ledger(40)

    def test_outcome_that_cannot_be_printed_comes_again(self) -> None:
        with Path("/dev/full").open("w") as output:
            result = subprocess.run(
                self.make_gateway_command(10),
                cwd=self.directory,
                stdout=output,
                stderr=subprocess.PIPE,
                timeout=TIMEOUT,
            )
        self.assertEqual(result.returncode, 1)
        self.assertIn(b"cannot write to standard output", result.stderr)
        self.run_gateway(10)
        self.check_ledger(10)


class AggregatorTest(LedgerCase):
    def test_known_batch_is_delivered_only_with_the_same_payload(self) -> None:
        insertion = "INSERT INTO ledger (sender_name, batch_number, payload) VALUES ('gw1', ?, ?)"
        self.database.execute(insertion, [2, b"batch 2".ljust(3 * 2048, b".")])
        self.database.execute(insertion, [3, b"other"])
        self.run_gateway(4)
        outcomes = sorted((self.directory / "gw1.out").read_text().splitlines())
        self.assertEqual(outcomes, ["1 delivered", "2 delivered", "3 rejected", "4 delivered"])
        rows = self.database.execute("SELECT submission_count FROM ledger ORDER BY batch_number")
        self.assertEqual(rows.fetchall(), [(1,), (2,), (1,), (1,)])

    def test_failing_row_does_not_stop_other_gateways(self) -> None:
        self.database.execute(
            """CREATE TRIGGER refuse BEFORE INSERT ON ledger WHEN NEW.sender_name = 'gw2'
               BEGIN SELECT RAISE(ABORT, 'refused'); END"""
        )
        program = BIN_DIRECTORY / "durable_gateway"
        files = self.list_pem_files("gw2")
        self.start_program(program, *files, "outbox2", "10", "1000", *self.receivers)
        self.primary.wait_for_error("cannot apply the message with tag 1 of gw2")
        self.run_gateway(100)
        self.check_ledger(100)


class StandbyTest(LedgerCase):
    def pause_primary_in_transaction(self) -> bool:
        """Leaves the primary paused only if it holds the write lock."""
        pause_process(self.primary)
        with contextlib.suppress(sqlite3.OperationalError):
            self.database.executescript("PRAGMA busy_timeout = 0; BEGIN IMMEDIATE; ROLLBACK")
            self.primary.child.send_signal(signal.SIGCONT)
            return False
        return True

    def test_reports_the_write_lock_of_a_paused_primary_and_resumes(self) -> None:
        standby = self.start_aggregator("gw2")
        pause_process(standby)  # On a slow machine, the gateway would fail over too early.
        gateway = self.start_program(*self.make_gateway_command(10**9, rate=200))
        gateway.wait_for_output(gateway.read_output)
        wait_until(self.pause_primary_in_transaction)
        standby.child.send_signal(signal.SIGCONT)
        standby.wait_for_error("connect_failed peer=gw1")
        standby.wait_for_error("SQLite database")
        self.assertRegex(standby.read_errors(), r"SQLite database .*ledger\.db: .*lock")
        outcome_count = gateway.read_output().count("\n")
        self.primary.child.send_signal(signal.SIGCONT)
        gateway.wait_for_output(lambda: gateway.read_output().count("\n") > outcome_count + 300)
        gateway.stop()
        self.write_file("gw1.out", gateway.read_output().encode())
        self.run_gateway(1)  # Completes the batches that are in the outbox.
        self.check_ledger(
            self.database.execute("SELECT max(batch_number) FROM ledger").fetchone()[0]
        )
