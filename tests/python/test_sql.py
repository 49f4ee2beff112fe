"""The SQL stores and the consumer, on SQLite. The C++ tests cover both databases."""

import contextlib
import ctypes
import sqlite3
from typing import Any

import pullwire
from command_case import wait_until
from endpoint_case import EndpointCase
from pullwire import sql


class SqlTest(EndpointCase):
    def setUp(self) -> None:
        super().setUp()
        self.database = sql.Sqlite(self.directory / "ledger.db")
        self.sender = self.open_sender()
        self.connection = self.sender.connect("agg", [self.address])

    def open_consumer(self, **options: Any) -> sql.Consumer:
        schema = ["CREATE TABLE ledger (tag INTEGER CHECK (tag <> 3), payload BLOB)"]
        options = {"database": self.database, "listen": [self.address], "schema": schema, **options}
        return sql.Consumer(self.load_credentials("agg"), **options)

    def test_consumer_commits_rejects_and_isolates(self) -> None:
        failures: list[tuple[int, str]] = []
        events: list[pullwire.EventKind] = []
        transactions: list[sql.Transaction] = []

        def apply(transaction: sql.Transaction, messages: list[sql.BatchMessage]) -> None:
            transactions.append(transaction)
            values = (None, -1, 0.5, "text", b"\0")
            self.assertEqual(transaction.query("SELECT $1, $2, $3, $4, $5", *values), [values])
            for message in messages:
                add_row = transaction.execute if message.tag == 1 else transaction.insert_row
                add_row("INSERT INTO ledger VALUES ($1, $2)", message.tag, message.payload)
                if message.tag == 2:
                    transaction.reject(message, 7, "bad")
                if message.tag == 4:
                    raise KeyError("injected")

        for tag in range(1, 6):
            self.connection.send(b"x", tag=tag)
        with self.open_consumer(
            apply=apply,
            max_delivery_count=1,
            on_event=lambda receiver, event: events.append(event.kind),
            on_failure=lambda message, error: failures.append((message.tag, error.message)),
        ) as consumer:
            codes = {c.tag: c.rejection_code for c in self.take_completions(self.sender)}
            self.assertEqual(consumer.receiver.get_addresses(), [self.address])
            wait_until(lambda: pullwire.EventKind.CONNECTED in events)
        too_many = pullwire.REJECTED_TOO_MANY_DELIVERIES
        self.assertEqual(codes, {1: 0, 2: 7, 3: too_many, 4: too_many, 5: 0})
        self.assertIn("CHECK", dict(failures)[3])
        self.assertIn("injected", dict(failures)[4])
        with contextlib.closing(sqlite3.connect(self.database.path)) as database:
            rows = database.execute("SELECT * FROM ledger").fetchall()
        self.assertEqual(rows, [(1, b"x"), (5, b"x")])
        self.assertRaisesRegex(ValueError, "only inside", transactions[0].execute, "SELECT 1")

    def test_a_number_is_stored_unchanged_or_fails_its_message(self) -> None:
        class Scalar(ctypes.c_int64):
            def __index__(self) -> int:
                return self.value

        values: list[Any] = [
            2**63 - 1,
            -(2**63),
            2**63,
            -(2**63) - 1,
            float("nan"),
            Scalar(5),
        ]

        def apply(transaction: sql.Transaction, messages: list[sql.BatchMessage]) -> None:
            for message in messages:
                transaction.execute("INSERT INTO ledger VALUES ($1, NULL)", values[message.tag])

        for tag in range(len(values)):
            self.connection.send(b"x", tag=tag)
        with self.open_consumer(apply=apply, max_delivery_count=1):
            tags = [c.tag for c in self.take_completions(self.sender) if c.rejection_code == 0]
        self.assertEqual(sorted(tags), [0, 1])
        with contextlib.closing(sqlite3.connect(self.database.path)) as database:
            rows = database.execute("SELECT tag FROM ledger").fetchall()
        self.assertEqual(rows, [(values[0],), (values[1],)])

    def test_promote_store_needs_a_reachable_postgres_database(self) -> None:
        self.assertRaisesRegex(TypeError, "Postgres", sql.promote_store, self.database)
        absent = sql.Postgres(f"host={self.directory}")
        self.assertRaisesRegex(pullwire.Error, "PostgreSQL", sql.promote_store, absent)

    def test_consumer_refuses_bad_options(self) -> None:
        async def apply(transaction: sql.Transaction, messages: list[sql.BatchMessage]) -> None:
            pass

        self.assertRaisesRegex(TypeError, "async", self.open_consumer, apply=apply)
        self.assertRaisesRegex(TypeError, "misspelt", self.open_consumer, apply=print, misspelt=1)
        absent = sql.Postgres(f"host={self.directory}")
        self.assertRaisesRegex(
            pullwire.Error, "PostgreSQL", self.open_consumer, apply=print, database=absent
        )

    def test_receiver_keeps_its_receipts_in_the_database(self) -> None:
        store = sql.open_receipt_store(self.database)
        self.connection.send(b"x")
        self.receive_message(self.open_receiver(receipts=store)).consume()
        self.assertEqual([c.outcome for c in self.take_completions(self.sender)], ["delivered"])
        self.assertEqual(pullwire.purge_receipts(sql.open_receipt_store(self.database), "gw1"), 1)

    def test_consumer_replies_and_cancels_a_failing_message(self) -> None:
        failed_tags: list[int] = []

        def apply(transaction: sql.Transaction, messages: list[sql.BatchMessage]) -> None:
            for message in messages:
                text = "INSERT INTO ledger VALUES ($1, NULL) RETURNING rowid"
                [(row_id,)] = transaction.query(text, message.tag)
                transaction.set_reply(message, f"{message.headers[0].value}-{row_id}")

        with self.open_consumer(
            apply=apply, on_failure=lambda message, _: failed_tags.append(message.tag)
        ):
            failing_id = self.connection.send(b"", tag=3)
            self.connection.send(b"", tag=4, headers=[pullwire.Header("branch", "12")])
            wait_until(lambda: failed_tags)
            self.sender.cancel(failing_id)
            self.assertCountEqual(
                [(c.tag, c.outcome, c.reply) for c in self.take_completions(self.sender)],
                [(3, "not_delivered", b""), (4, "delivered", b"12-1")],
            )
