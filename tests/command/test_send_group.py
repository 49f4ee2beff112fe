"""`send --group`."""

import sqlite3

from command_case import BIN_DIRECTORY, read_tree
from transfer_case import TransferCase


class SendGroupTest(TransferCase):
    def test_pending_files_are_resumed_only_with_their_group(self) -> None:
        for name in ("a", "b", "c"):
            self.write_file(f"source/{name}", name.encode() * 1_500_000)
        self.write_file("a.toml", b'[send]\ngroup = "ledger"\noutbox = "out"\n')
        self.fill_outbox(6, "--group=ledger", "source")
        self.start_receiver("--directory=inbox")
        result = self.run_command("send", *self.list_sender_options(), "--outbox=out", status=1)
        self.assertIn("6 messages for the group ledger", result.stderr)
        self.send_files("-c", "a.toml")
        self.assertTrue(read_tree(self.inbox) == read_tree(self.directory / "source"))

    def test_stored_list_leads_to_a_member_without_the_seed(self) -> None:
        self.run_command("cert", "issue", "agg2")
        program = BIN_DIRECTORY / "sqlite_aggregator"
        members = {
            name: self.start_program(program, *self.list_pem_files(name), "127.0.0.1:0", "a.db")
            for name in ("agg", "agg2")
        }
        addresses = {
            name: member.wait_for_output(member.read_output).strip()
            for name, member in members.items()
        }
        listed = ["agg2", f"--address={addresses['agg2']}"]
        self.run_command("group", "add", *listed, "--database=sqlite:a.db", "--group=ledger")
        seed = [f"--to={addresses['agg']}", "--receiver-name=agg"]
        options = ["--credentials=pki/gw1", *seed, "--group=ledger", "--outbox=out", "--raw"]
        self.run_command("send", *options, self.write_file("first", b"first"))
        members["agg"].kill()
        self.run_command("send", *options, self.write_file("second", b"second"))
        database = sqlite3.connect(self.directory / "a.db")
        self.addCleanup(database.close)
        payloads = database.execute("SELECT payload FROM ledger ORDER BY payload").fetchall()
        self.assertEqual(payloads, [(b"first",), (b"second",)])

    def test_run_stops_only_if_every_member_is_refused(self) -> None:
        program = BIN_DIRECTORY / "sqlite_aggregator"
        member = self.start_program(program, *self.list_pem_files("agg"), "127.0.0.1:0", "a.db")
        address = member.wait_for_output(member.read_output).strip()
        # The receiver at this address has another name.
        listed = ["agg2", f"--address={address}"]
        self.run_command("group", "add", *listed, "--database=sqlite:a.db", "--group=ledger")
        options = ["--credentials=pki/gw1", f"--to={address}", "--group=ledger", "--outbox=out"]
        for name, seed, status in (("first", "agg", 0), ("second", "agg", 0), ("third", "agg3", 1)):
            source = self.write_file(name, name.encode())
            result = self.run_command(
                "send", *options, f"--receiver-name={seed}", "--raw", source, status=status
            )
        self.assertIn("error: wrong name", result.stderr)

    def test_group_without_an_outbox_is_a_usage_error(self) -> None:
        source = self.write_file("a", b"a")
        result = self.run_command("send", "--group=ledger", "--to=agg:7400", source, status=2)
        self.assertIn("--group needs --outbox", result.stderr)
