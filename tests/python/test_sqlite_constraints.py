"""Foreign keys and pragmas in a SQLite consumer."""

import contextlib
import sqlite3
import threading
from typing import Any

import pullwire
from command_case import TIMEOUT, wait_until
from endpoint_case import EndpointCase
from pullwire import Outcome, sql

ACCOUNT_SCHEMA = [
    "CREATE TABLE accounts (id INTEGER PRIMARY KEY)",
    "INSERT INTO accounts VALUES (0), (1), (2), (4), (5)",
]


def insert_tags(transaction: sql.Transaction, messages: list[sql.BatchMessage]) -> None:
    for message in messages:
        transaction.execute("INSERT INTO ledger VALUES ($1)", message.tag)


class SqliteConstraintTest(EndpointCase):
    def open_consumer(self, schema: list[str], **options: Any) -> sql.Consumer:
        consumer = sql.Consumer(
            self.load_credentials("agg"),
            database=sql.Sqlite(self.directory / "ledger.db"),
            listen=[self.address],
            schema=schema,
            **{"apply": insert_tags, "max_delivery_count": 2, **options},
        )
        self.addCleanup(self.close_endpoint, consumer)
        return consumer

    def read_column(self, query: str) -> list[object]:
        with contextlib.closing(sqlite3.connect(self.directory / "ledger.db", TIMEOUT)) as database:
            return [row[0] for row in database.execute(query)]

    def check_missing_account(
        self, constraint: str, *statements: str, last_statement: str = "SELECT 1"
    ) -> None:
        """Tag 3 names no account, and first comes in a batch with others."""
        batches: list[list[int]] = []
        has_backlog = threading.Event()

        def apply(transaction: sql.Transaction, messages: list[sql.BatchMessage]) -> None:
            batches.append([message.tag for message in messages])
            has_backlog.wait(TIMEOUT)
            for statement in statements:
                transaction.execute(statement)
            insert_tags(transaction, messages)
            transaction.execute(last_statement)

        schema = [*statements, *ACCOUNT_SCHEMA, f"CREATE TABLE ledger (account {constraint})"]
        consumer = self.open_consumer(schema, apply=apply)
        sender = self.open_sender()
        connection = sender.connect("agg", [self.address])
        connection.send(b"x", tag=0)
        wait_until(lambda: batches)
        message_size = wait_until(lambda: consumer.receiver.get_statistics().unconsumed_bytes)
        for tag in range(1, 6):
            connection.send(b"x", tag=tag)
        wait_until(lambda: consumer.receiver.get_statistics().unconsumed_bytes >= 6 * message_size)
        has_backlog.set()
        outcomes = {c.tag: c.outcome for c in self.take_completions(sender)}
        self.assertEqual(
            outcomes, dict.fromkeys(range(6), Outcome.DELIVERED) | {3: Outcome.REJECTED}
        )
        self.assertEqual(self.read_column("SELECT account FROM ledger"), [0, 1, 2, 4, 5])

    def test_foreign_key_is_enforced_by_default(self) -> None:
        self.check_missing_account("REFERENCES accounts")

    def test_deferred_foreign_key_is_enforced(self) -> None:
        self.check_missing_account("REFERENCES accounts DEFERRABLE INITIALLY DEFERRED")

    def test_pragmas_that_hold_are_accepted(self) -> None:
        pragmas = ["foreign_keys = ON", "defer_foreign_keys = 1", "journal_mode = WAL"]
        self.check_missing_account("REFERENCES accounts", *(f"PRAGMA {p}" for p in pragmas))

    def test_ending_the_deferral_forgets_no_violation(self) -> None:
        self.check_missing_account(
            "REFERENCES accounts",
            "PRAGMA defer_foreign_keys = ON",
            last_statement="PRAGMA defer_foreign_keys = OFF",
        )

    def test_schema_enforces_foreign_keys(self) -> None:
        statements = [
            "CREATE TABLE ledger (a REFERENCES accounts)",
            "INSERT INTO ledger VALUES (3)",
        ]
        with self.assertRaisesRegex(pullwire.Error, "FOREIGN KEY"):
            self.open_consumer(ACCOUNT_SCHEMA + statements)

    def test_dropping_a_table_deletes_no_row_of_another(self) -> None:
        statements = [
            "CREATE TABLE ledger (account REFERENCES accounts ON DELETE CASCADE)",
            "INSERT INTO ledger VALUES (1)",
        ]
        self.open_consumer(ACCOUNT_SCHEMA + statements).close(TIMEOUT)
        with self.assertRaisesRegex(pullwire.Error, "would change the rows of ledger"):
            self.open_consumer(["DROP TABLE accounts"])
        self.assertEqual(self.read_column("SELECT account FROM ledger"), [1])
        self.open_consumer(
            [
                "CREATE VIRTUAL TABLE names USING fts5(name)",
                "DROP TABLE names",
                "DROP TABLE ledger",
                "DROP TABLE accounts",
                *ACCOUNT_SCHEMA,
            ]
        )

    def test_schema_refuses_pragmas_without_an_effect(self) -> None:
        for name, value in [
            ("foreign_keys", "OFF"),
            ("foreign_key", "ON"),
            ("journal_mode", "DELETE"),
            ("page_size", "8192"),
            ("auto_vacuum", "FULL"),
            ("Recursive_Triggers", "ON"),
        ]:
            with self.subTest(name), self.assertRaisesRegex(pullwire.Error, f"PRAGMA {name} "):
                self.open_consumer([f"PRAGMA {name} = {value}"])
        self.open_consumer(["PRAGMA user_version = 7", "PRAGMA table_info(pullwire_rows)"])
        self.assertEqual(self.read_column("PRAGMA user_version"), [7])

    def test_refused_pragma_in_apply_rejects_no_message(self) -> None:
        errors: list[str] = []

        def apply(transaction: sql.Transaction, messages: list[sql.BatchMessage]) -> None:
            transaction.execute("PRAGMA recursive_triggers = ON")
            if len(errors) < 4:
                transaction.execute("PRAGMA foreign_keys = OFF")

        self.open_consumer([], apply=apply, on_failure=lambda _, error: errors.append(str(error)))
        sender = self.open_sender()
        sender.connect("agg", [self.address]).send(b"x")
        self.assertEqual(self.take_completions(sender)[0].outcome, Outcome.DELIVERED)
        self.assertIn("PRAGMA foreign_keys is always ON", errors[3])
