"""`pullwire group`, `pullwire fleet`, their library calls, and their commands in the manual."""

import contextlib
import os
import re
import sqlite3
import ssl
import threading
import urllib.request
from collections.abc import Iterator
from typing import Any

import postgres_server
import pullwire
from command_case import (
    BIN_DIRECTORY,
    COMMAND,
    SOURCE_DIRECTORY,
    TIMEOUT,
    Process,
    Record,
    parse_records,
    wait_until,
)
from endpoint_case import EndpointCase
from manual_case import read_code_blocks
from pullwire import sql

LANE_COUNT = 8
KEY_COUNT = 16


def fetch_metrics(exporter: Process) -> str:
    url = f"http://127.0.0.1:{exporter.wait_for_record('metrics')['port']}/metrics"
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    with opener.open(url, timeout=TIMEOUT) as response:
        return str(response.read().decode())


def insert_messages(transaction: sql.Transaction, messages: list[sql.BatchMessage]) -> None:
    for message in messages:
        transaction.execute("INSERT INTO ledger (tag) VALUES ($1)", message.tag)


class FleetCase(EndpointCase):
    database: sql.Sqlite | sql.Postgres

    def setUp(self) -> None:
        super().setUp()
        self.database = sql.Sqlite(self.directory / "ledger.db")
        self.database_option = "sqlite:ledger.db"
        self.schema = (
            "CREATE TABLE IF NOT EXISTS ledger (row_index INTEGER PRIMARY KEY, tag BIGINT)"
        )

    def open_member(self, name: str, group_name: str = "ledger", **options: Any) -> sql.Consumer:
        consumer = sql.Consumer(
            self.load_credentials(name),
            database=self.database,
            listen=["127.0.0.1:0"],
            member=pullwire.MemberOptions(group_name),
            **{"schema": [self.schema], "apply": insert_messages, **options},
        )
        self.addCleanup(consumer.close, TIMEOUT)
        return consumer

    def run_on_database(self, *arguments: str, status: int = 0) -> list[Record]:
        options = ["--json", "--database", self.database_option]
        result = self.run_command(*arguments, *options, status=status)
        return parse_records(result.stderr if status else result.stdout)

    def count_connections(self) -> dict[str, int]:
        members = self.run_on_database("group", "list")
        return {member["name"]: member["connections"] for member in members}

    def run_manual_command(self, command: str, **variables: str) -> str:
        variables |= {"PATH": f"{BIN_DIRECTORY}:{os.environ['PATH']}"}
        variables |= {"DATABASE": self.database_option}
        assignments = [f"{name}={value}" for name, value in variables.items()]
        return self.run_program("env", *assignments, "sh", "-ec", command).stdout


class ProcedureTest(FleetCase):
    def setUp(self) -> None:
        super().setUp()
        self.enterContext(postgres_server.run_server())
        self.database = sql.Postgres(postgres_server.URL)
        self.database_option = postgres_server.URL
        self.schema = "CREATE TABLE IF NOT EXISTS ledger (row_index BIGSERIAL, tag BIGINT)"

    @contextlib.contextmanager
    def run_load(self, seed: sql.Consumer) -> Iterator[None]:
        """Sends from one gateway meanwhile, and then checks the ledger."""
        sender = self.open_sender(outbox=self.directory / "outbox")
        seeds = [pullwire.ReceiverAddress("agg1.example", seed.receiver.get_addresses())]
        group = sender.connect_group("ledger", seeds, lane_count=LANE_COUNT)
        is_stopped = threading.Event()
        tags: list[int] = []

        def send_messages() -> None:
            while not is_stopped.wait(0.002):
                group.send(b"x", tag=len(tags), key=len(tags) % KEY_COUNT, timeout=TIMEOUT)
                tags.append(len(tags))
                pullwire.acknowledge_all(sender.poll_completions(0))

        thread = threading.Thread(target=send_messages)
        thread.start()
        try:
            yield
            count = len(tags)
            wait_until(lambda: len(tags) > count + KEY_COUNT)
        finally:
            is_stopped.set()
            thread.join()
        sender.flush(TIMEOUT)
        rows = postgres_server.query_rows("SELECT tag FROM ledger ORDER BY row_index")
        applied_tags = [int(row[0]) for row in rows]
        self.assertEqual(
            sorted(applied_tags, key=lambda tag: tag % KEY_COUNT),
            sorted(tags, key=lambda tag: tag % KEY_COUNT),
        )

    def replace_the_only_seed(self, joins_by_itself: bool) -> None:
        issue, check, add = read_code_blocks("docs/procedures/members.md", "Adding a member")
        drain, remove = read_code_blocks("docs/procedures/members.md", "Retiring a member")
        self.run_command("cert", "issue", "agg1.example")
        seed = self.open_member("agg1.example")
        with self.run_load(seed):
            wait_until(lambda: self.count_connections() == {"agg1.example": LANE_COUNT})
            self.run_manual_command(issue)
            member = self.open_member("agg3.example", "ledger" if joins_by_itself else "")
            if not joins_by_itself:
                self.run_manual_command(add, ADDRESS=member.receiver.get_addresses()[0])
            self.assertRegex(self.run_manual_command(check), r"ledger +agg3.example +active +1 ")

            self.assertRegex(self.run_manual_command(drain), r"agg1.example +drained +0 +0 ")
            seed.close(TIMEOUT)
            self.run_manual_command(remove)
            wait_until(lambda: self.count_connections() == {"agg3.example": LANE_COUNT})

    def test_member_that_joins_replaces_the_seed(self) -> None:
        self.replace_the_only_seed(joins_by_itself=True)

    def test_member_that_is_added_replaces_the_seed(self) -> None:
        self.replace_the_only_seed(joins_by_itself=False)

    def test_commands_create_no_store(self) -> None:
        for arguments in (["fleet"], ["group", "list"]):
            errors = self.run_on_database(*arguments, status=1)
            self.assertIn("has no usable receipt store", errors[0]["message"])
        tables = postgres_server.query_rows("SELECT 1 FROM pg_tables WHERE schemaname = 'public'")
        self.assertEqual(tables, [])


class GroupCommandTest(FleetCase):
    def test_bad_input_is_explained(self) -> None:
        self.assertIn("cannot open", self.run_on_database("group", "list", status=1)[0]["message"])
        self.assertFalse((self.directory / "ledger.db").exists())
        self.assertIn("pass --database", self.run_command("group", "list", status=2).stderr)
        store = sql.open_receipt_store(self.database)
        errors = self.run_on_database("group", "drain", "a", status=2)
        self.assertIn("has no group; pass --group", errors[0]["message"])
        pullwire.add_group_member(store, "ledger", "a", ["a:1"])
        for arguments, text in (
            (["drain"], "pass the name of the member"),
            (["drain", "b"], 'group "ledger" has no member "b"'),
            (["remove", "a", "--group=logs"], 'group "logs" has no member "a"'),
            (["add", "b"], "a new member needs an address"),
            (["add", "b c", "--address=b:1"], "is not a DNS name"),
            (["add", "b", "--address=b"], "has no port"),
            (["add", "b", "--address=[::]:1"], "wildcard"),
            (["add", "a", "--weight=1001"], "weight is 1001"),
        ):
            self.assertIn(text, self.run_on_database("group", *arguments, status=2)[0]["message"])
        pullwire.add_group_member(store, "logs", "a", ["a:2"], weight=3)
        errors = self.run_on_database("group", "drain", "a", status=2)
        self.assertIn("has the groups ledger, logs; pass --group", errors[0]["message"])
        self.assertEqual(
            pullwire.list_group_members(store),
            [
                pullwire.MemberStatus("ledger", "a", ["a:1"], 1, 0, None),
                pullwire.MemberStatus("logs", "a", ["a:2"], 3, 0, None),
            ],
        )

    def test_drain_fails_while_a_connection_without_lanes_stays(self) -> None:
        member = self.open_member("agg")
        sender = self.open_sender()
        sender.connect("agg", member.receiver.get_addresses())
        wait_until(lambda: self.count_connections() == {"agg": 1})
        errors = self.run_on_database("group", "drain", "agg", "--wait=100ms", status=1)
        self.assertIn("reported 1 connections", errors[0]["message"])
        self.assertEqual(self.run_on_database("group", "list")[0]["state"], "draining")
        self.assertEqual(self.run_on_database("group", "add", "agg")[0]["state"], "active")

    def test_drain_fails_for_a_member_that_has_never_reported(self) -> None:
        pullwire.add_group_member(sql.open_receipt_store(self.database), "ledger", "a", ["a:1"])
        errors = self.run_on_database("group", "drain", "a", "--wait=100ms", status=1)
        self.assertIn("it has never reported", errors[0]["message"])
        self.assertEqual(self.run_on_database("group", "list")[0]["state"], "draining")

    def test_connections_of_receivers_with_one_certificate_are_added(self) -> None:
        for sender_name in ("gw1", "gw2"):
            member = self.open_member("agg")
            self.open_sender(sender_name).connect("agg", member.receiver.get_addresses())
        wait_until(lambda: self.count_connections() == {"agg": 2})

    def test_library_calls_edit_the_list(self) -> None:
        store = sql.open_receipt_store(self.database)
        pullwire.add_group_member(store, "ledger", "agg", ["a:1"])
        pullwire.drain_group_member(store, "ledger", "agg")
        status = pullwire.list_group_members(store)[0]
        self.assertEqual((status.weight, status.report_time, status.drained), (0, None, False))
        self.open_member("agg")
        wait_until(lambda: pullwire.list_group_members(store)[0].drained)
        pullwire.remove_group_member(store, "ledger", "agg")
        self.assertEqual(pullwire.list_group_members(store), [])
        with self.assertRaisesRegex(pullwire.Error, 'has no member "a"'):
            pullwire.drain_group_member(store, "ledger", "a")
        with self.assertRaisesRegex(TypeError, "member must be a MemberOptions"):
            self.open_receiver(member="ledger")


class StuckBacklogTest(FleetCase):
    def check_backlog_is_reported(self, is_connected: bool) -> None:
        """The receiver of the backlog has never answered; another connection carries the report."""
        sender = self.open_sender(outbox=self.directory / "outbox")
        sender.connect("absent", [self.address]).send(b"x" * 100, tag=1)
        if not is_connected:
            self.close_endpoint(sender)
            sender = self.open_sender(outbox=self.directory / "outbox")
        sender.connect("agg", self.open_member("agg").receiver.get_addresses())
        store = sql.open_receipt_store(self.database)
        (status,) = wait_until(lambda: pullwire.list_gateways(store))
        self.assertEqual((status.pending_messages, status.pending_bytes), (1, 100))
        self.assertIsNotNone(status.oldest_acceptance_time)

    def test_connection_that_has_never_attached_counts(self) -> None:
        self.check_backlog_is_reported(is_connected=True)

    def test_connection_that_was_not_opened_again_counts(self) -> None:
        self.check_backlog_is_reported(is_connected=False)


class FleetCommandTest(FleetCase):
    def setUp(self) -> None:
        """Leaves "gw1" offline with two pending messages, and "gw2" online with none."""
        super().setUp()
        member = self.open_member("agg")
        member.receiver.pause()
        addresses = member.receiver.get_addresses()
        offline = self.open_sender(outbox=self.directory / "outbox", outbox_name="till\x1b[2J")
        connection = offline.connect("agg", addresses)
        wait_until(lambda: offline.get_statistics().connections[0].connected)
        for tag in (41, 42):
            connection.send(b"x" * 100, tag=tag)
        with contextlib.suppress(pullwire.Timeout):
            offline.close(0)
        self.open_sender("gw2").connect("agg", addresses)
        self.store = sql.open_receipt_store(self.database)
        wait_until(
            lambda: [status.online for status in pullwire.list_gateways(self.store)]
            == [False, True]
        )

    def test_gateways_are_listed_and_forgotten(self) -> None:
        offline, online = pullwire.list_gateways(self.store)
        certificate = self.list_pem_files("gw1")[0]
        text = self.run_program("openssl", "x509", "-noout", "-enddate", "-in", certificate).stdout
        expiry_time = ssl.cert_time_to_seconds(text.strip().removeprefix("notAfter="))
        self.assertEqual(offline.certificate_expiry_time, expiry_time)
        self.assertEqual((online.sender_name, online.pending_messages, online.lag), ("gw2", 0, 0))

        record = self.run_on_database("fleet")[0]
        expected = {"gateway": "gw1", "outbox": "till\x1b[2J", "online": False, "receiver": "agg"}
        expected |= {"pending_messages": 2, "pending_bytes": 200, "last_stored_tag": 42}
        self.assertEqual(record, record | expected | {"version": pullwire.__version__})
        self.assertLessEqual(record["oldest_acceptance_time"], record["last_contact_time"])
        table = self.run_command("fleet", "--database", self.database_option).stdout
        self.assertRegex(table, r"\ngw1 +offline .* 2 +200 B +42 .* till\\x1b\[2J\ngw2 +online")

        (forget,) = read_code_blocks("docs/fleet.md", "Removing old reports")
        errors = self.run_on_database("fleet", "--forget=gw1", "--outbox=other", status=2)
        self.assertIn('no report of "gw1" with that outbox', errors[0]["message"])
        self.run_manual_command(forget.replace("gw7.example", "gw1"))
        self.assertEqual([record["gateway"] for record in self.run_on_database("fleet")], ["gw2"])
        self.assertEqual(pullwire.forget_gateway(self.store, "gw1"), 0)

    def start_exporter(self, *arguments: str) -> Process:
        options = ["--json", "--metrics=127.0.0.1:0", *arguments]
        return self.start_program(COMMAND, "fleet", "--database=sqlite:ledger.db", *options)

    def test_metrics_escape_a_group_name_that_is_not_utf8(self) -> None:
        for name in (b"caf\xe9", b"caf\xe8", b"\xed\xa0\x80\xc0\x80", "café".encode()):
            pullwire.add_group_member(self.store, name, "a", ["a:1"])
        text = fetch_metrics(self.start_exporter())
        self.run_program("promtool", "check", "metrics", stdin=text)
        self.assertCountEqual(
            re.findall(r'member_weight\{group="(.*)",member="a"', text),
            [r"caf\\xe9", r"caf\\xe8", r"\\xed\\xa0\\x80\\xc0\\x80", "café"],
        )

    def test_metrics_are_bounded_and_cover_the_alerts(self) -> None:
        exporter = self.start_exporter("--metrics-max-peers=1")
        text = fetch_metrics(exporter)
        self.run_program("promtool", "check", "metrics", stdin=text)
        self.run_program(
            "promtool", "test", "rules", SOURCE_DIRECTORY / "tests/command/fleet_alerts.yml"
        )
        alerts = (SOURCE_DIRECTORY / "tools/prometheus/fleet-alerts.yml").read_text()
        exported = set(re.findall(r"^pullwire_\w+", text, re.MULTILINE))
        self.assertEqual(set(re.findall(r"pullwire_\w+", alerts)) - exported, set())
        for line in ("gateways 2", "offline_gateways 1", "pending_bytes 200", "store_readable 1"):
            self.assertIn(f"\npullwire_fleet_{line}\n", text)
        self.assertEqual(re.findall(r'gateway_lag_seconds\{gateway="(\w+)', text), ["gw1"])

        with contextlib.closing(sqlite3.connect(self.directory / "ledger.db", TIMEOUT)) as database:
            database.execute("ALTER TABLE pullwire_rows RENAME TO hidden_rows")
            self.assertIn("\npullwire_fleet_store_readable 0\n", fetch_metrics(exporter))
            database.execute("ALTER TABLE hidden_rows RENAME TO pullwire_rows")
        self.assertEqual(exporter.stop(), 0)
