"""Retention, promotions and losses."""

import itertools

import postgres_server
import pullwire
from command_case import TIMEOUT, wait_until
from endpoint_case import EndpointCase
from pullwire import EventKind, Outcome, PromotionMode, sql

SCHEMA = "CREATE TABLE IF NOT EXISTS ledger (row_index BIGSERIAL, tag BIGINT)"
CREATE_BACKUP = """
    CREATE TABLE IF NOT EXISTS backup AS SELECT ARRAY(TABLE pullwire_keys) AS keys,
    ARRAY(SELECT entry FROM pullwire_rows AS entry) AS entries"""
RESTORE_BACKUP = """
    DELETE FROM ledger WHERE tag > 1; DELETE FROM pullwire_keys; DELETE FROM pullwire_rows;
    INSERT INTO pullwire_keys SELECT unnest(keys) FROM backup;
    INSERT INTO pullwire_rows SELECT entry.* FROM backup, unnest(entries) AS entry"""
DATABASE = sql.Postgres(postgres_server.URL)


def read_tags() -> list[int]:
    rows = postgres_server.query_rows("SELECT tag FROM ledger ORDER BY row_index")
    return [int(row[0]) for row in rows]


class ReplayTest(EndpointCase):
    def open_consumer(self, rejected_tag: int = 0) -> None:
        def apply_batch(transaction: sql.Transaction, messages: list[sql.BatchMessage]) -> None:
            for message in messages:
                transaction.execute("INSERT INTO ledger (tag) VALUES ($1)", message.tag)
                if message.tag == rejected_tag:
                    transaction.reject(message, 7, "no funds")

        self.consumer = sql.Consumer(
            self.load_credentials("agg"),
            database=DATABASE,
            listen=[self.address],
            schema=[SCHEMA],
            apply=apply_batch,
        )
        self.addCleanup(self.consumer.close, TIMEOUT)

    def restore_backup(self) -> None:
        """Returns the database to its state after the first message."""
        self.consumer.close(TIMEOUT)
        postgres_server.query_rows(RESTORE_BACKUP)

    def test_promotion_replays_or_discards_retained_messages(self) -> None:
        self.enterContext(postgres_server.run_server())
        self.open_consumer()
        sender = self.open_sender(outbox=self.directory / "outbox", outbox_retention=3600)
        connection = sender.connect("agg", [self.address])
        ids = []
        for tag in range(1, 5):
            ids.append(connection.send(b"payload", tag=tag))
            self.take_completions(sender)
            postgres_server.query_rows(CREATE_BACKUP)
        self.restore_backup()

        self.open_consumer(rejected_tag=3)
        (lost,) = self.wait_for_event(sender, EventKind.PROMOTION_REQUIRED).ranges
        self.assertEqual(lost.sequences, range(ids[1].sequence, ids[3].sequence + 1))
        sql.promote_store(DATABASE, PromotionMode.REPLAY)
        self.assertEqual(
            self.wait_for_event(sender, EventKind.OUTCOME_CHANGED).changed_outcomes,
            [
                pullwire.ChangedOutcome(
                    ids[2], 3, Outcome.DELIVERED, Outcome.REJECTED, 7, "no funds", b"", False
                )
            ],
        )
        store = sql.open_receipt_store(DATABASE)
        (gateway,) = wait_until(
            lambda: [status for status in pullwire.list_gateways(store) if status.replay_complete]
        )
        self.assertEqual(read_tags(), [1, 2, 4])
        self.assertEqual((gateway.retained_messages, gateway.replay_window), (4, 3600))
        statistics = sender.get_statistics()
        self.assertEqual(statistics.health.changed_outcomes, 1)
        self.assertGreater(statistics.health.unpromoted_attaches, 0)
        generation = pullwire.read_store_generation(store)
        self.assertEqual(statistics.connections[0].store_generation, generation)
        self.restore_backup()

        self.open_consumer()
        self.wait_for_event(sender, EventKind.STORE_SUPERSEDED)
        pullwire.promote_store(store, "discard")
        losses = wait_until(lambda: pullwire.list_losses(store))
        loss = losses[0]
        self.assertEqual((loss.sender_name, loss.previous_tag, loss.max_tag), ("gw1", 1, 4))
        self.assertEqual(loss.range.sequences.start, ids[1].sequence)
        pullwire.acknowledge_losses(store, losses)
        self.assertEqual(pullwire.list_losses(store), [])
        self.assertEqual(self.take_completions(sender), [])
        self.assertEqual(read_tags(), [1])

    def test_connection_that_is_not_opened_again_keeps_the_replay_incomplete(self) -> None:
        self.enterContext(postgres_server.run_server())
        self.open_consumer()
        store = sql.open_receipt_store(DATABASE)
        members = [pullwire.ReceiverAddress("agg", [self.address])]

        def run_sender(has_connection: bool) -> pullwire.GatewayStatus:
            """Returns the sender's last report."""
            sender = self.open_sender(outbox=self.directory / "outbox", outbox_retention=3600)
            sender.connect_group("ledger", members, lane_count=1).send(b"x", tag=next(tags))
            if has_connection:
                sender.connect("agg", [self.address]).send(b"x", tag=next(tags))
            self.take_completions(sender)
            pullwire.forget_gateway(store, "gw1")
            sender.close(TIMEOUT)
            return wait_until(
                lambda: [status for status in pullwire.list_gateways(store) if not status.online]
            )[0]

        tags = itertools.count(1)
        run_sender(has_connection=True)
        sql.promote_store(DATABASE, PromotionMode.REPLAY)
        status = run_sender(has_connection=False)
        self.assertEqual((status.retained_messages, status.replay_complete), (3, False))
        self.assertTrue(run_sender(has_connection=True).replay_complete)

    def test_invalid_retention_is_refused(self) -> None:
        with self.assertRaisesRegex(pullwire.Error, "in memory has a retention"):
            self.open_sender(outbox_retention=1)
        outbox = self.directory / "outbox"
        for retention in (-1, float("nan")):
            with self.assertRaisesRegex(ValueError, "outbox_retention must be"):
                self.open_sender(outbox=outbox, outbox_retention=retention)
        sender = self.open_sender(outbox=outbox, outbox_retention=float("inf"))
        with self.assertRaisesRegex(pullwire.Error, "lane"):
            sender.connect_group("ledger", [pullwire.ReceiverAddress("agg", [self.address])])
