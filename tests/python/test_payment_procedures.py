"""The payment example of docs/ledger.md, under the procedures of docs/procedures/backup.md."""

import contextlib
import random
import re
import shutil
import sqlite3
import sys
from collections.abc import Iterable

import postgres_server
from command_case import SOURCE_DIRECTORY, Process, parse_records, wait_until
from manual_case import HOST, ManualCase, read_code_blocks
from postgres_server import query_rows

BACKUP = "docs/procedures/backup.md"
START_MEMBER, RUN_GATEWAY = read_code_blocks("docs/ledger.md", "The payment example")
MOVE_OUTBOX, MARK_GATEWAY, RESEND, UNMARK_GATEWAY = read_code_blocks(
    BACKUP, "Resending what the database has lost"
)
MEMBER_NAMES = ("agg1.example", "agg2.example")
GATEWAY_NAMES = ("gw1.example", "gw2.example")
FIRST_GATEWAY, SECOND_GATEWAY = GATEWAY_NAMES
ACCOUNTS = range(1, 21)


class PaymentCase(ManualCase):
    """The members run in `self.directory`, and each gateway in a subdirectory with its name."""

    def setUp(self) -> None:
        super().setUp()
        self.enterContext(postgres_server.run_server())
        self.run_block("pullwire cert ca")
        self.run_block(f"pullwire cert issue {' '.join(MEMBER_NAMES + GATEWAY_NAMES)}")
        self.start_members()
        for account in ACCOUNTS:
            open_account = read_code_blocks("docs/ledger.md", "The payment example", "sql")[0]
            query_rows(open_account.replace("(1,", f"({account},"))
        for name in GATEWAY_NAMES:
            self.install_gateway(name)

    def start_block(self, block: str, **variables: str) -> Process:
        # Only Python needs a sanitizer's preloaded runtime.
        block = re.sub(r"^(?=psql|pg_)", "env -u LD_PRELOAD ", block, flags=re.M)
        block = block.replace("examples/", f"{sys.executable} {SOURCE_DIRECTORY}/examples/")
        if "gateway.py" in block or block.endswith(MOVE_OUTBOX):
            prefix = "" if "\n" in block.strip() else "exec "
            block = f"cd $GATEWAY\n{prefix}{block}"
        return super().start_block(block, DATABASE=postgres_server.URL, **variables)

    def start_members(self) -> None:
        self.members = [
            self.start_block(re.sub(r"\S+:7400", f"{HOST}:{port}", START_MEMBER), NAME=name)
            for port, name in enumerate(MEMBER_NAMES, 7501)
        ]
        for member in self.members:
            member.wait_for_output(member.read_output)

    def stop_members(self) -> None:
        for member in self.members:
            self.assertEqual(member.stop(), 0, member.read_errors())

    def install_gateway(self, name: str) -> None:
        (self.directory / name).mkdir()
        (self.directory / name / "pki").symlink_to(self.directory / "pki")
        self.run_block(RUN_GATEWAY, GATEWAY=name)

    def open_records(self, name: str) -> contextlib.closing[sqlite3.Connection]:
        return contextlib.closing(sqlite3.connect(self.directory / name / "payments.db"))

    def enter_payments(self, name: str, payments: Iterable[tuple[int, int]]) -> None:
        """Each payment is an account and an amount."""
        statement = read_code_blocks("docs/ledger.md", "The payment example", "sql")[1]
        with self.open_records(name) as records, records:
            records.executemany(statement.replace("(1, 100)", "(?, ?)"), payments)

    def send_payments(self, name: str, payments: Iterable[tuple[int, int]]) -> None:
        self.enter_payments(name, payments)
        self.run_block(RUN_GATEWAY, GATEWAY=name)

    def list_decisions(self, name: str) -> list[str]:
        with self.open_records(name) as records:
            return [
                row[0] for row in records.execute("SELECT decision FROM payments ORDER BY number")
            ]

    def get_balance(self, account: int) -> int:
        return int(query_rows(f"SELECT balance FROM accounts WHERE id = {account}")[0][0])

    def check_ledger(self) -> None:
        """The ledger has each gateway's payments and decisions, in each account's order."""
        columns = "id, account, amount, decision"
        for name in GATEWAY_NAMES:
            with self.open_records(name) as records:
                rows = records.execute(f"SELECT {columns} FROM payments ORDER BY account, number")
                expected = [list(map(str, row)) for row in rows]
            query = f"SELECT {columns} FROM decisions WHERE sender_name = '{name}'"
            self.assertEqual(query_rows(f"{query} ORDER BY account, position"), expected)
        wrong_balances = """SELECT id FROM accounts WHERE balance <> (
            SELECT coalesce(sum(amount), 0) FROM decisions
            WHERE account = accounts.id AND decision = 'booked')"""
        self.assertEqual(query_rows(wrong_balances), [])


class RestoredDatabaseTest(PaymentCase):
    def setUp(self) -> None:
        """Loses decisions that a second decision would change, and leaves payments pending."""
        super().setUp()
        self.send_payments(FIRST_GATEWAY, [(account, 10) for account in ACCOUNTS])
        self.run_block(read_code_blocks(BACKUP, "Backing up the database")[0])
        self.send_payments(SECOND_GATEWAY, [(1, 100), (2, -10)])
        self.send_payments(FIRST_GATEWAY, [(1, -100), (2, -10), *((a, 1) for a in ACCOUNTS)])
        self.assertEqual(self.list_decisions(FIRST_GATEWAY)[20:22], ["booked", "refused"])
        self.stop_members()
        self.enter_payments(FIRST_GATEWAY, [(account, 2) for account in ACCOUNTS])
        gateway = self.start_block(RUN_GATEWAY, GATEWAY=FIRST_GATEWAY)
        wait_until(lambda: self.count_pending_messages() == len(ACCOUNTS))
        gateway.kill()
        restore, promote, _ = read_code_blocks(BACKUP, "Restoring the database")
        self.run_block(restore)
        self.run_block(promote)
        self.start_members()

    def count_pending_messages(self) -> int:
        process = self.start_block(f"pullwire inspect {FIRST_GATEWAY}/outbox --export --json")
        process.wait_for_exit()
        return sum(row["end"] - row["begin"] for row in parse_records(process.read_output()))

    def recover_and_check(self) -> None:
        for name, lost_count in zip(GATEWAY_NAMES, (22, 2)):
            self.run_block(MOVE_OUTBOX, GATEWAY=name)
            self.run_block(MARK_GATEWAY, GATEWAY=name)
            for count in (lost_count, 0):
                self.assertRegex(self.run_block(RESEND, GATEWAY=name), f"^{count} payments sent")
        for name in GATEWAY_NAMES:
            self.run_block(RUN_GATEWAY, GATEWAY=name)
            self.run_block(UNMARK_GATEWAY, GATEWAY=name)
        self.check_ledger()
        self.assertEqual([self.get_balance(1), self.get_balance(2)], [13, 3])

    def test_stopped_gateways_resend_in_order(self) -> None:
        self.recover_and_check()

    def test_gateway_that_has_reported_the_loss_resends_in_order(self) -> None:
        gateway = self.start_block(RUN_GATEWAY, GATEWAY=FIRST_GATEWAY)
        gateway.wait_for_error("receipts_lost")
        gateway.kill()
        self.recover_and_check()


class LostDiskTest(PaymentCase):
    def test_refused_payment_stays_refused_and_new_ones_are_booked(self) -> None:
        list_payments, start_gateway = read_code_blocks(BACKUP, "Replacing a gateway's disk")
        directory = self.directory / FIRST_GATEWAY
        self.enter_payments(FIRST_GATEWAY, [(1, -50), (1, 100)])
        backup = (directory / "payments.db").read_bytes()
        self.send_payments(FIRST_GATEWAY, [(1, 7)])
        self.assertEqual(self.list_decisions(FIRST_GATEWAY), ["refused", "booked", "booked"])

        shutil.rmtree(directory / "outbox")
        (directory / "payments.db").write_bytes(backup)
        self.assertIn("(3 rows)", self.run_block(list_payments, GATEWAY=FIRST_GATEWAY))
        # This new payment has the number, the account and the amount of the lost one.
        self.enter_payments(FIRST_GATEWAY, [(1, 7)])
        self.run_block(start_gateway, GATEWAY=FIRST_GATEWAY)
        self.assertEqual(self.list_decisions(FIRST_GATEWAY), ["refused", "booked", "booked"])
        self.assertEqual(self.get_balance(1), 114)

        # The records are older than the outbox.
        (directory / "payments.db").write_bytes(backup)
        self.send_payments(FIRST_GATEWAY, [(1, 7)])
        self.assertEqual(self.get_balance(1), 121)

        shutil.rmtree(directory)
        self.install_gateway(FIRST_GATEWAY)
        self.send_payments(FIRST_GATEWAY, [(1, -50)])
        self.assertEqual(self.list_decisions(FIRST_GATEWAY), ["booked"])
        self.assertEqual(self.get_balance(1), 71)


class LockOrderTest(PaymentCase):
    def test_backlogs_on_shared_accounts_cause_no_deadlock(self) -> None:
        # Slow updates make the transactions of the gateways overlap.
        query_rows(
            """CREATE FUNCTION delay_update() RETURNS trigger LANGUAGE plpgsql
               AS 'BEGIN PERFORM pg_sleep(0.005); RETURN NEW; END';
               CREATE TRIGGER delay_update BEFORE UPDATE ON accounts
               FOR EACH ROW EXECUTE FUNCTION delay_update()"""
        )
        # Two gateways may share a worker, and could then not deadlock.
        further_names = [f"gw{number}.example" for number in range(3, 7)]
        self.run_block(f"pullwire cert issue {' '.join(further_names)}")
        for name in further_names:
            self.install_gateway(name)
        names = [*GATEWAY_NAMES, *further_names]
        for name in names:
            accounts = random.Random(name).sample(ACCOUNTS, len(ACCOUNTS))
            self.enter_payments(name, [(account, 1) for account in accounts] * 5)
        gateways = [self.start_block(RUN_GATEWAY, GATEWAY=name) for name in names]
        for gateway in gateways:
            self.assertEqual(gateway.wait_for_exit(), 0, gateway.read_errors())
        self.check_ledger()
        # A session reports its statistics at the latest when it ends.
        self.stop_members()
        sessions = "SELECT pid FROM pg_stat_activity WHERE backend_type = 'client backend'"
        wait_until(lambda: len(query_rows(sessions)) == 1)
        self.assertEqual(query_rows("SELECT sum(deadlocks) FROM pg_stat_database"), [["0"]])
