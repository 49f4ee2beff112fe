"""The rules of P3 for hand-overs, and for which verdict stands."""

import itertools
import math
from collections import defaultdict
from typing import NamedTuple

from disk_rules import DiskRules
from history import Message, Process
from journal import Record

# Nanoseconds. An older ownership check flags a hand-over.
MAX_CHECK_AGE = 250_000_000
# An aggregator journals `connected` at most this long after it has made the attach reply.
MAX_EVENT_DELAY = 1_000_000_000


class HandOver(NamedTuple):
    """`first_call_time` is the start of the empty calls that directly preceded this one."""

    record: Record
    tag: int
    is_flagged: bool
    call_time: int
    first_call_time: int
    epoch: int


class RepeatRules(DiskRules):
    def __init__(self) -> None:
        super().__init__()
        self.database_crash_time = 0
        # No message that was submitted after this time may be flagged at its first hand-over.
        self.unflagged_start_time: int | None = None
        # The flagged first hand-overs since then, which `check_restart_flags` judges.
        self.restart_flags: list[Record] = []
        # By sender name: the aggregator that it last attached to, and when that changed.
        self.latest_owners: dict[str, Process] = {}
        self.owner_change_times: defaultdict[str, list[int]] = defaultdict(list)
        # Hand-overs after a drain by an aggregator that was running during it.
        self.standby_repeats: list[Record] = []

    def handle_database_crash(self, record: Record) -> None:
        self.database_crash_time = record.time

    def handle_expect_no_flags(self, record: Record) -> None:
        self.unflagged_start_time = record.time if record.fields[0] == "1" else None

    def handle_opened(self, record: Record) -> None:
        self.processes[record.pid].open_time = record.time

    def handle_connected(self, record: Record) -> None:
        process, name = self.processes[record.pid], record.fields[0]
        process.connect_times[name].append(record.time)
        if process.role == "aggregator" and self.latest_owners.get(name) is not process:
            self.latest_owners[name] = process
            self.owner_change_times[name].append(record.time)

    def handle_failed_over(self, record: Record) -> None:
        """A group raises this instead of `connected` when another member serves the connection."""
        self.handle_connected(record)

    def may_have_copy(self, message: Message, aggregator: Process) -> bool:
        """Whether a copy of the outbox can have delivered `message` before a restore of the store,
        for all that either end knows. journal/limits-of-the-promises.md has the proof."""
        gateway = message.submitter
        change_times = self.owner_change_times[gateway.name]
        reply_times = [
            time
            for times in gateway.connect_times.values()
            for previous_time, time in itertools.pairwise([0, *times])
            if message.submit_time < time < (message.confirmation_time or math.inf)
            and any(previous_time < change < time + MAX_EVENT_DELAY for change in change_times)
        ]
        if gateway.disk_name == "memory" or not reply_times:
            return False
        if self.has_shared_store():
            return True
        # The sender learns how long ago the store was opened only with the delay of the reply.
        attach_time = min(aggregator.connect_times[gateway.name], default=aggregator.open_time)
        reply_delay = max(reply_times) - attach_time + MAX_EVENT_DELAY
        return message.submit_time < aggregator.open_time + reply_delay

    def check_restart_flags(self) -> None:
        for record in self.restart_flags:
            message, aggregator = self.messages[int(record.fields[0])], self.processes[record.pid]
            self.require(self.may_have_copy(message, aggregator), "P3 false_flag", record)

    def handle_drained(self, record: Record) -> None:
        aggregator = self.processes[record.pid]
        for tag, action in aggregator.actions.items():
            if action == "settle":
                self.messages[tag].drain_time = record.time
                self.messages[tag].drain_epoch = aggregator.epochs[tag]

    def may_be_fenced(self, message: Message, old_epoch: int, new_epoch: int) -> bool:
        """Whether something other than a reconnect or a drain can have ended `old_epoch`: the
        database's restart, a copy of the outbox, or an owner between the two epochs."""
        if self.database_crash_time > message.submit_time:
            # Only a rollback lets a later ownership have the same epoch.
            return new_epoch != old_epoch or self.rollback_time > message.submit_time
        if message.submitter.name in self.copied_names and new_epoch != old_epoch:
            return True
        return self.has_shared_store() and new_epoch > old_epoch + 1

    def check_handover(self, handover: HandOver) -> None:
        """A paused process journals late, so only a call's start proves a hand-over to be later."""
        record, tag, is_flagged, last_call_time, call_time, epoch = handover
        aggregator, message = self.processes[record.pid], self.messages[tag]
        if not is_flagged:
            is_repeat = call_time > (message.first_handover_time or call_time)
            is_first = not is_repeat and not message.has_unflagged_handover
            self.require(is_first, "P3 unflagged_repeat", record)
            message.has_unflagged_handover = True
            self.require("resubmits" not in message.submitter.flags, "P5 unflagged_tag", record)
        elif message.first_handover_time is None and self.unflagged_start_time:
            is_late = self.has_shared_store() and last_call_time - call_time > MAX_CHECK_AGE
            is_earlier = message.submit_time < self.unflagged_start_time
            if not is_earlier and not is_late:
                self.restart_flags.append(record)
        if aggregator.actions.get(tag, "release") != "release":
            is_fenced = self.may_be_fenced(message, aggregator.epochs[tag], epoch)
            self.require(is_fenced, "P3 duplicate", record)
        if message.confirmation_time and call_time > message.confirmation_time:
            self.require(tag in self.erased_tags, "P3 repeat_after_outcome", record)
        is_after_drain = message.drain_time and call_time > message.drain_time
        is_stored = tag not in self.erased_tags
        if is_after_drain and is_stored:
            if not self.may_be_fenced(message, message.drain_epoch, epoch):
                is_standby = aggregator.start_time < (message.drain_time or 0)
                self.require(is_standby, "P3 repeat_after_drain", record)
                self.standby_repeats.append(record)
        aggregator.epochs[tag] = epoch
        is_outdated = message.highest_epoch_time < self.rollback_time
        if call_time > self.rollback_time and (is_outdated or epoch > message.highest_epoch):
            message.highest_epoch, message.highest_epoch_time = epoch, call_time

    def record_verdict(self, record: Record) -> None:
        """A verdict cannot be stored once the message has been handed over under a later epoch."""
        tag, code = map(int, record.fields)
        message = self.messages[tag]
        message.verdicts.add(code)
        is_superseded = self.processes[record.pid].epochs.get(tag, 0) < message.highest_epoch
        if not is_superseded or message.highest_epoch_time < self.rollback_time:
            message.unfenced_verdicts.add(code)

    def check_standby_repeats(self) -> None:
        """A standby may have had the message from before the drain only after an earlier failover,
        which a gateway may journal later than the hand-over."""
        for record in self.standby_repeats:
            message = self.messages[int(record.fields[0])]
            may_have_moved = message.is_interrupted or message.gateways != [message.submitter]
            may_have_moved |= message.submitter.has_competitor
            self.require(may_have_moved, "P3 repeat_after_drain", record)
