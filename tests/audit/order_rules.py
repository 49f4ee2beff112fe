"""The rules of P4."""

from collections import defaultdict
from itertools import pairwise

from history import History, Process
from journal import Record


class OrderRules(History):
    def __init__(self) -> None:
        super().__init__()
        self.handover_indexes: dict[int, int] = {}
        self.handover_call_times: dict[int, int] = {}
        # The `is_ordered` of messages that a later one of the other kind has yet to overtake.
        self.due_overtakes: set[bool] = set()

    def record_first_handover(self, aggregator: Process, tag: int, call_time: int) -> None:
        message = self.messages[tag]
        self.handover_indexes[tag] = len(self.handover_indexes)
        self.handover_call_times[tag] = call_time
        self.check_release_order(aggregator, tag)
        highest_tags = message.submitter.highest_handed_tags
        highest_tags[message.is_ordered] = max(highest_tags[message.is_ordered], tag)
        if highest_tags[not message.is_ordered] > tag:
            self.due_overtakes.discard(message.is_ordered)

    def handle_expect_overtakes(self, record: Record) -> None:
        """The journal cannot show when a message was complete. But under packet loss, a receiver
        that makes neither kind wait for the other must show each overtaking the other."""
        self.due_overtakes = {True, False}

    def check_overtakes(self) -> None:
        self.require(not self.due_overtakes, "P4 unordered_delay", self.due_overtakes)
        self.due_overtakes = set()

    def check_release_order(self, aggregator: Process, tag: int) -> None:
        message = self.messages[tag]
        # With a shared store, a receipt from a transaction or a standby may settle it instead.
        if self.has_shared_store():
            aggregator.released_tags = {
                each for each in aggregator.released_tags if not self.messages[each].verdicts
            }
        for released_tag in aggregator.released_tags:
            released = self.messages[released_tag]
            is_earlier = released.get_stream_id() == message.get_stream_id() and released_tag < tag
            # A released message delays only what is ordered behind it.
            may_overtake = not (is_earlier and released.is_ordered and message.is_ordered)
            self.require(may_overtake, "P4 release_order", (released_tag, tag))

    def check_restart_order(self) -> None:
        """What an in-memory outbox lost may never come, but must not come after newer messages."""
        first_time = 1 << 62
        for gateway in reversed(self.gateways):
            for tag in reversed(gateway.queue if gateway.disk_name == "memory" else []):
                message = self.messages[tag]
                if message.is_ordered and message.first_handover_time:
                    is_in_order = self.handover_call_times[tag] < first_time
                    self.require(is_in_order, "P4 restart_order", tag)
                    first_time = min(first_time, message.first_handover_time)

    def check_send_order(self, queue: list[int]) -> None:
        tags_by_key: defaultdict[int, list[int]] = defaultdict(list)
        for tag in queue:
            message = self.messages[tag]
            if message.is_ordered and (tag in self.handover_indexes or not message.is_forgotten):
                tags_by_key[message.key].append(tag)
        for earlier, later in (pair for tags in tags_by_key.values() for pair in pairwise(tags)):
            if later in self.handover_indexes:
                is_in_order = (
                    self.handover_indexes.get(earlier, 1 << 60) < self.handover_indexes[later]
                )
                self.require(is_in_order, "P4 send_order", (earlier, later))
