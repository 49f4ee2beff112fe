"""A slow consumer leaves the backlogs at their senders."""

import time

from command_case import wait_until
from endpoint_case import EndpointCase
from pullwire import sql

PAYLOAD_SIZE = 16384
APPLY_SECONDS = 0.01


class SlowConsumerTest(EndpointCase):
    def test_slow_consumer_holds_only_seconds_of_work(self) -> None:
        applied_tags: list[int] = []

        def apply(_: sql.Transaction, messages: list[sql.BatchMessage]) -> None:
            time.sleep(APPLY_SECONDS * len(messages))
            applied_tags.extend(message.tag for message in messages)

        consumer = sql.Consumer(
            self.load_credentials("agg"),
            database=sql.Sqlite(self.directory / "ledger.db"),
            listen=[self.address],
            apply=apply,
            max_batch_size=10,
        )
        self.addCleanup(consumer.close, 0)
        connection = self.open_sender().connect("agg", [self.address])
        # The backlog grows gradually, so that the receiver can measure the application's rate.
        for count in range(1, 51):
            for _ in range(40):
                connection.send(bytes(PAYLOAD_SIZE))
            wait_until(lambda: len(applied_tags) >= 10 * count)

        def holds_little_of_the_backlog() -> bool:
            # A receiver without the limit would hold the whole send buffer, which is 10 s of work.
            while connection.try_send(bytes(PAYLOAD_SIZE)):
                pass
            held_count = consumer.receiver.get_statistics().unconsumed_bytes / PAYLOAD_SIZE
            return held_count * APPLY_SECONDS < 5

        # If a pause of the sender lets the queue run empty, the receiver admits the backlog until
        # it has measured the rate again.
        wait_until(holds_little_of_the_backlog)
