"""Part 2 of docs/guide.md, and the procedures that need no privilege, on the ledger example."""

import re
import shutil

import postgres_server
from command_case import BIN_DIRECTORY, SOURCE_DIRECTORY, Process, parse_records, wait_until
from manual_case import HOST, ManualCase, read_code_blocks

GUIDE = "docs/guide.md"
BACKUP = "docs/procedures/backup.md"
CERTIFICATES = "docs/procedures/certificates.md"
MEMBER_NAMES = ("agg1.example", "agg2.example", "agg3.example")


def list_batch_numbers() -> list[int]:
    query = "SELECT batch_number FROM ledger, generate_series(1, submission_count) ORDER BY 1"
    return [int(row[0]) for row in postgres_server.query_rows(query)]


class ProcedureTest(ManualCase):
    def setUp(self) -> None:
        super().setUp()
        self.enterContext(postgres_server.run_server())
        for name in ("postgres_aggregator", "group_gateway"):
            (self.directory / name).symlink_to(BIN_DIRECTORY / name)
        (self.directory / "examples").symlink_to(SOURCE_DIRECTORY / "examples")
        self.run_block(read_code_blocks(GUIDE, "Issue the certificates")[0])
        self.members: dict[str, Process] = {}
        self.start_members(*MEMBER_NAMES)

    def start_block(self, block: str, **variables: str) -> Process:
        return super().start_block(block, DATABASE=postgres_server.URL, **variables)

    def start_members(self, *names: str) -> None:
        block = read_code_blocks(GUIDE, "Start the members")[0]
        for name in names:
            address = f"{HOST}:{7501 + MEMBER_NAMES.index(name)}"
            member = self.start_block(re.sub(r"\S+:7400", address, block), NAME=name)
            member.wait_for_output(member.read_output)
            self.members[name] = member

    def start_gateway(self, batch_count: int) -> Process:
        block = read_code_blocks(GUIDE, "Start a gateway")[0]
        return self.start_block(block.replace("3000", str(batch_count)))

    def send_batches(self, batch_count: int) -> None:
        gateway = self.start_gateway(batch_count)
        self.assertEqual(gateway.wait_for_exit(), 0, gateway.read_errors())

    def wait_for_more_batches(self) -> None:
        row_count = len(list_batch_numbers())
        wait_until(lambda: len(list_batch_numbers()) > row_count + 10)

    def finish_and_check(self, gateway: Process) -> None:
        """Ends a gateway that has no last batch, drains its outbox and checks the ledger."""
        list_gateways = read_code_blocks(GUIDE, "Check the result")[0].splitlines()[0]
        self.wait_for_more_batches()
        wait_until(lambda: "gw1.example" in self.run_block(list_gateways))
        gateway.kill()
        self.send_batches(1)
        self.check_ledger(list_batch_numbers()[-1])

    def test_guide_survives_kills(self) -> None:
        _, list_members = read_code_blocks(GUIDE, "Start the members")
        self.assertEqual(self.run_block(list_members).count(" active "), len(MEMBER_NAMES))
        gateway = self.start_gateway(10**9)
        for name in MEMBER_NAMES[:2]:
            self.wait_for_more_batches()
            self.members[name].kill()
        self.finish_and_check(gateway)

    def test_members_are_upgraded_one_at_a_time(self) -> None:
        drain, add = read_code_blocks("docs/procedures/upgrade.md", "One member at a time")
        gateway = self.start_gateway(10**9)
        for name in MEMBER_NAMES:
            self.wait_for_more_batches()
            self.assertIn(" drained ", self.run_block(drain, NAME=name))
            self.assertEqual(self.members[name].stop(), 0)
            self.start_members(name)
            self.assertIn(" active ", self.run_block(add, NAME=name))
        self.finish_and_check(gateway)

    def test_restored_database_waits_for_the_acknowledgement(self) -> None:
        self.lose_batches_in_restore()
        gateway = self.start_gateway(200)
        gateway.wait_for_error("receipts_lost")
        self.assertEqual(list_batch_numbers(), list(range(1, 51)))
        self.acknowledge_losses_until_exit(gateway)
        self.assertEqual(list_batch_numbers(), [*range(1, 51), *range(151, 201)])
        check = read_code_blocks(BACKUP, "Restoring the database")[2]
        wait_until(lambda: "gw1.example" in self.run_block(check))

    def test_gateway_without_its_outbox_resends_what_a_restore_has_lost(self) -> None:
        self.lose_batches_in_restore()
        gateway = self.start_gateway(200)
        gateway.wait_for_error("receipts_lost")
        gateway.kill()
        self.run_block(read_code_blocks(BACKUP, "Resending what the database has lost")[0])
        self.acknowledge_losses_until_exit(self.start_gateway(200))
        self.check_ledger(200)

    def test_lost_outbox_repeats_no_batch(self) -> None:
        self.send_batches(100)
        shutil.rmtree(self.directory / "outbox")
        self.send_batches(100)
        self.send_batches(120)
        self.check_ledger(120)

    def check_ledger(self, batch_count: int) -> None:
        check = read_code_blocks(GUIDE, "Check the result")[0].splitlines()[1]
        self.run_block(check.replace("3000", str(batch_count)))

    def lose_batches_in_restore(self) -> None:
        """Loses batches 51 to 150."""
        restore, promote, _ = read_code_blocks(BACKUP, "Restoring the database")
        self.send_batches(50)
        self.run_block(read_code_blocks(BACKUP, "Backing up the database")[0])
        self.send_batches(150)
        for member in self.members.values():
            self.assertEqual(member.stop(), 0)
        self.run_block(restore)
        self.run_block(promote)
        self.start_members(*MEMBER_NAMES)

    def acknowledge_losses_until_exit(self, gateway: Process) -> None:
        (acknowledge,) = read_code_blocks(BACKUP, "Acknowledging a loss")

        def acknowledge_until_gateway_ends() -> bool:
            for member in self.members.values():
                self.run_block(f"true\n{acknowledge}", AGGREGATOR_PID=str(member.child.pid))
            return gateway.child.poll() is not None

        wait_until(acknowledge_until_gateway_ends)
        self.assertEqual(gateway.wait_for_exit(), 0, gateway.read_errors())

    def test_restored_outbox_repeats_nothing(self) -> None:
        postgres_server.query_rows("ALTER TABLE ledger ADD CONSTRAINT refuse_all CHECK (false)")
        gateway = self.start_gateway(20)
        export = "pullwire inspect outbox --export --json"
        wait_until(lambda: self.count_pending_messages(export) == 20)
        gateway.kill()
        self.run_block(read_code_blocks(BACKUP, "Backing up an outbox")[0])
        postgres_server.query_rows("ALTER TABLE ledger DROP CONSTRAINT refuse_all")
        self.send_batches(40)
        self.run_block(read_code_blocks(BACKUP, "Restoring an outbox")[0])
        gateway = self.start_gateway(60)
        self.assertEqual(gateway.wait_for_exit(), 0, gateway.read_errors())
        self.assertIn("outbox_behind", gateway.read_errors())
        self.assertEqual(list_batch_numbers(), list(range(1, 61)))

    def count_pending_messages(self, export: str) -> int:
        process = self.start_block(export)
        process.wait_for_exit()
        return sum(row["end"] - row["begin"] for row in parse_records(process.read_output()))

    def reload_member(self, name: str) -> None:
        member = self.members[name]
        reload = read_code_blocks(CERTIFICATES, "Renewing")[2]
        self.run_block(f"true\n{reload}", AGGREGATOR_PID=str(member.child.pid))
        member.wait_for_error("reloaded the credentials")

    def test_members_use_their_renewed_certificates(self) -> None:
        renew, check, _ = read_code_blocks(CERTIFICATES, "Renewing")
        request, sign = read_code_blocks(CERTIFICATES, "Renewing without moving a key")
        gateway = self.start_gateway(10**9)
        self.wait_for_more_batches()
        self.run_block(renew, NAME="agg1.example")
        self.run_block(request + sign, NAME="agg2.example")
        shutil.copy(self.directory / "renewed/private_key.pem", self.directory / "pki/agg2.example")
        for name in MEMBER_NAMES[:2]:
            self.run_block(check, NAME=name)
            self.reload_member(name)
        self.finish_and_check(gateway)

        # A sender that knows the former certificates as revoked accepts only the new ones.
        self.run_block("pullwire cert revoke agg1.example~1 agg2.example~1")
        self.run_block("cp pki/revocation_list.pem pki/gw1.example")
        doctor = "pullwire doctor --credentials pki/gw1.example --to {0}:7400 --receiver-name {0}"
        for name in MEMBER_NAMES[:2]:
            self.run_block(doctor.format(name))
        self.run_block(read_code_blocks(CERTIFICATES, "Revoking")[0], NAME="agg3.example")
        self.run_block("cp pki/revocation_list.pem pki/gw1.example")
        refused = self.start_block(doctor.format("agg3.example"))
        self.assertEqual(refused.wait_for_exit(), 1)
        self.assertIn("revoked certificate", refused.read_output())
