"""The behaviour on which the rules for money of docs/ledger.md rest."""

import contextlib
import shutil
import sqlite3

import pullwire
from command_case import SOURCE_DIRECTORY, TIMEOUT
from endpoint_case import EndpointCase
from manual_case import read_code_blocks
from pullwire import sql


class ManualRulesTest(EndpointCase):
    def open_consumer(self, *schema: str) -> sql.Consumer:
        return sql.Consumer(
            self.load_credentials("agg"),
            database=sql.Sqlite(self.directory / "ledger.db"),
            listen=[self.address],
            schema=schema,
            apply=lambda transaction, messages: None,
        )

    def test_schema_runs_at_every_start(self) -> None:
        schema = ["CREATE TABLE IF NOT EXISTS starts (x)", "INSERT INTO starts VALUES (1)"]
        for _ in range(2):
            self.open_consumer(*schema).close(TIMEOUT)
        with contextlib.closing(sqlite3.connect(self.directory / "ledger.db")) as database:
            self.assertEqual(database.execute("SELECT count(*) FROM starts").fetchone(), (2,))

    def test_through_tag_is_that_of_a_resubmission(self) -> None:
        self.enterContext(self.open_consumer())
        outbox = self.directory / "outbox"
        with self.open_sender(outbox=outbox, outbox_name="ledger") as sender:
            connection = sender.connect("agg", [self.address])
            for tag in [*range(1, 21), 5]:
                connection.send(b"batch", tag=tag)
            self.take_completions(sender)
        sender.release_outbox()
        shutil.rmtree(outbox)
        sender = self.open_sender(outbox=outbox, outbox_name="ledger")
        sender.connect("agg", [self.address])
        (tags,) = self.wait_for_event(sender, pullwire.EventKind.OUTBOX_BEHIND).settled_tags
        self.assertEqual((tags.through_tag, tags.later_tags), (5, []))

    def test_payment_example_locks_its_rows_as_written(self) -> None:
        (query,) = read_code_blocks("docs/consumer.md", "Updating shared rows", "sql")
        source = (SOURCE_DIRECTORY / "examples/ledger/payment_aggregator.py").read_text()
        self.assertIn("".join(query.split()), "".join(source.split()))
