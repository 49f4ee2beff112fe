"""Checks the journal of an audit run against the promises of docs/guarantees.md.

A program journals an intent before a call and a result after it. A kill can therefore hide a
result, but never an intent. Tags are unique within a run.
"""

from collections import Counter, defaultdict
from collections.abc import Iterable

from disk_rules import DiskRules
from history import Disk, Message, Process
from journal import Record
from order_rules import OrderRules

MIN_CHARGE = 256
# The confirmed rejections that a receiver keeps per stream.
KEPT_REJECTION_COUNT = 128


class Checker(DiskRules, OrderRules):
    def __init__(self) -> None:
        super().__init__()
        self.send_buffer, self.memory_budget = 0, 0
        self.ledger: defaultdict[int, list[int]] = defaultdict(list)
        # Hand-overs after a drain by an aggregator that was running during it.
        self.standby_repeats: list[Record] = []
        self.expects_connection = False
        self.is_finished = False

    def handle_record(self, record: Record) -> None:
        if handler := getattr(self, f"handle_{record.kind}", None):
            handler(record)

    def handle_settings(self, record: Record) -> None:
        self.mode = record.fields[0]
        self.send_buffer, self.memory_budget = map(int, record.fields[1:])

    def handle_started(self, record: Record) -> None:
        role, name, disk_name = record.fields
        disk = Disk() if disk_name == "memory" else self.disks[disk_name]
        process = self.processes[record.pid] = Process(role, name, disk_name, disk, record.time)
        if role == "gateway":
            for other in self.gateways:
                if other.name == name and not other.has_ended:
                    other.has_competitor = process.has_competitor = True
                if other.name == name and other.disk_name != disk_name:
                    self.copied_names.add(name)
            self.gateways.append(process)
            self.start_counts[name] += 1
            process.attach_index = self.start_counts[name]

    def handle_restarted(self, record: Record) -> None:
        gateway = self.processes[record.pid]
        gateway.has_ended = True
        self.handle_started(record._replace(fields=[gateway.role, gateway.name, gateway.disk_name]))

    def handle_connected(self, record: Record) -> None:
        process = self.processes[record.pid]
        if process.role == "aggregator":
            return
        process.attach_index = self.start_counts[process.name]
        # These may end as `unknown`, with no verdict that precedes the outcome.
        for tag in filter(self.may_be_evicted, process.pending_tags):
            self.release_charge(self.messages[tag])

    def handle_attached(self, record: Record) -> None:
        """The schedule has kept this gateway's links and its aggregator working until now."""
        gateway = self.processes[record.pid]
        gateway.renewal_index = self.start_counts[gateway.name]

    def handle_expect_connection(self, record: Record) -> None:
        self.expects_connection = record.fields[0] == "1"

    def handle_disconnected(self, record: Record) -> None:
        process = self.processes[record.pid]
        if process.role == "gateway":
            self.require(not self.expects_connection, "P8 false_disconnect", record)
            if record.fields[-3:] != ["the", "receiver", "closed"]:
                for tag in process.pending_tags:
                    self.messages[tag].is_interrupted = True

    def handle_drained(self, record: Record) -> None:
        for tag, action in self.processes[record.pid].actions.items():
            if action == "settle":
                self.messages[tag].drain_time = record.time

    def handle_ended(self, record: Record) -> None:
        process = self.processes[record.pid]
        process.has_ended = True
        if self.mode == "memory" and process.role == "aggregator":
            self.rollback_count += 1
            self.erased_tags |= process.disk.settled_tags

    def handle_failure(self, record: Record) -> None:
        self.require(False, "crash", record)

    def handle_stalled(self, record: Record) -> None:
        self.require(False, "P8 no_progress", record)

    def handle_plaintext(self, record: Record) -> None:
        self.require(False, "P9 plaintext", record)

    def handle_closing(self, record: Record) -> None:
        self.processes[record.pid].is_closing = True

    def handle_submit(self, record: Record) -> None:
        tag, size, is_ordered = map(int, record.fields)
        gateway = self.processes[record.pid]
        self.messages[tag] = Message(gateway, size, bool(is_ordered), gateway.attach_index)
        gateway.disk.known_tags.add(tag)

    def handle_refused(self, record: Record) -> None:
        self.messages[int(record.fields[0])].is_refused = True
        self.require(record.fields[1] in ("would_block", "timeout"), "P7 wrong_refusal", record)

    def identify_message(self, record: Record) -> tuple[int, Message]:
        """The first two fields of `record` are a tag and a MessageId."""
        tag, identity = int(record.fields[0]), record.fields[1]
        message = self.messages[tag]
        message.identity = message.identity or identity
        self.submitters_by_stream.setdefault(identity.partition(":")[0], message.submitter)
        is_unique = self.tags_by_id.setdefault(identity, tag) == tag
        self.require(is_unique and message.identity == identity, "P3 wrong_identity", record)
        return tag, message

    def add_pending_tag(self, record: Record) -> None:
        gateway, tag = self.processes[record.pid], int(record.fields[0])
        self.messages[tag].gateways.append(gateway)
        gateway.queue.append(tag)
        gateway.pending_tags.add(tag)

    def handle_recovered(self, record: Record) -> None:
        self.add_pending_tag(record)
        gateway, tag = self.processes[record.pid], int(record.fields[0])
        self.mark_stored(gateway, tag)

    def handle_accepted(self, record: Record) -> None:
        tag, message = self.identify_message(record)
        self.add_pending_tag(record)
        gateway = self.processes[record.pid]
        if record.fields[2] == "1" and gateway.disk_name != "memory":
            self.mark_stored(gateway, tag)
        # With an outcome on its way to the application, a message no longer counts in full.
        if not message.verdicts:
            message.is_charged = True
            gateway.held_bytes += max(message.size, MIN_CHARGE)
        self.require(gateway.held_bytes <= self.send_buffer, "P7 send_buffer", record)

    def release_charge(self, message: Message) -> None:
        if message.is_charged:
            message.is_charged = False
            message.submitter.held_bytes -= max(message.size, MIN_CHARGE)

    def mark_stored(self, gateway: Process, tag: int) -> None:
        self.messages[tag].is_stored = True
        if tag not in gateway.reported_tags:
            gateway.disk.stored_tags.add(tag)

    def handle_stored(self, record: Record) -> None:
        for tag in self.list_tags(record):
            self.mark_stored(self.processes[record.pid], tag)

    def handle_acknowledge(self, record: Record) -> None:
        self.processes[record.pid].disk.stored_tags.discard(int(record.fields[0]))

    def handle_outcome(self, record: Record) -> None:
        tag, message = self.identify_message(record)
        gateway = self.processes[record.pid]
        outcome, code, reason = record.fields[2], int(record.fields[3]), record.fields[4:]
        self.require(tag not in gateway.reported_tags, "P2 second_outcome", record)
        gateway.reported_tags.add(tag)
        gateway.pending_tags.discard(tag)
        if outcome in ("delivered", "rejected"):
            is_true = code in message.verdicts and (code == 0) == (outcome == "delivered")
            is_true &= reason == ([f"reason-{code}"] if code else [])
            self.require(is_true, "P1 false_outcome", record)
            message.outcomes.add(f"{outcome} {code}")
            message.confirmation_time = message.confirmation_time or record.time
            gateway.disk.confirmed_tags.add(tag)
            # Only a second copy of the outbox can ask again, and only lost receipts or a failover
            # outside transactions let the application answer differently.
            may_differ = gateway.name in self.copied_names and (
                tag in self.erased_tags or (self.has_shared_store() and not self.has_transactions())
            )
            self.require(len(message.outcomes) == 1 or may_differ, "P2 changed_outcome", record)
        elif outcome == "not_delivered":
            message.outcomes.add(outcome)
            self.require(gateway.is_closing and not message.is_stored, "P2 early_outcome", record)
        else:
            is_abandoned = gateway.is_closing and not message.is_stored
            message.is_evicted |= not is_abandoned and self.may_be_evicted(tag)
            self.require(is_abandoned or self.may_forget(gateway, tag), "P2 early_outcome", record)

    def may_forget(self, gateway: Process, tag: int) -> bool:
        """Whether the receiver may have no verdict for a message that `gateway` has recovered."""
        message = self.messages[tag]
        if gateway is message.submitter and not gateway.has_competitor:
            return False
        # The gateway ended before storing the outcome, after the receiver had lost the receipt.
        if message.verdicts and tag in self.lost_tags:
            return True
        if gateway.name not in self.copied_names:
            return False
        if self.may_be_evicted(tag):
            return True
        later_count = sum(other >= tag for other in message.submitter.rejected_tags)
        is_erased = tag in self.erased_tags
        return bool(message.verdicts) and (is_erased or later_count > KEPT_REJECTION_COUNT)

    def handle_closed(self, record: Record) -> None:
        gateway = self.processes[record.pid]
        for tag in gateway.pending_tags:
            self.require(self.messages[tag].is_stored, "P2 no_outcome", tag)

    def handle_handed(self, record: Record) -> None:
        tag, message = self.identify_message(record)
        aggregator = self.processes[record.pid]
        sender_name, is_flagged, is_intact, call_time = record.fields[2], *map(
            int, record.fields[3:]
        )
        submitter = message.submitter
        self.require(is_intact, "P1 wrong_payload", record)
        is_authentic = (submitter.role, submitter.name) == ("gateway", sender_name)
        self.require(is_authentic, "P9 wrong_sender", record)
        self.check_repeat(record, bool(is_flagged), call_time)
        if message.first_handover_time is None:
            message.first_handover_time = record.time
            self.record_first_handover(aggregator, tag, call_time)
        aggregator.released_tags.discard(tag)
        aggregator.actions[tag] = "handed"
        aggregator.held_bytes += message.size
        self.require(aggregator.held_bytes <= self.memory_budget, "P7 memory_budget", record)

    def check_repeat(self, record: Record, is_flagged: bool, call_time: int) -> None:
        """A paused process journals late, so only `call_time` proves a hand-over to be later."""
        aggregator, tag = self.processes[record.pid], int(record.fields[0])
        message = self.messages[tag]
        # `consume` has no epoch check, so a fenced receiver can confirm what its successor has.
        has_competed = self.has_shared_store() and any(
            gateway.has_competitor for gateway in message.gateways
        )
        if not is_flagged:
            is_repeat = call_time > (message.first_handover_time or call_time)
            is_first = not is_repeat and not message.has_unflagged_handover
            self.require(is_first, "P3 unflagged_repeat", record)
            message.has_unflagged_handover = True
        self.require(aggregator.actions.get(tag, "release") == "release", "P3 duplicate", record)
        if message.confirmation_time and call_time > message.confirmation_time:
            may_repeat = tag in self.erased_tags or has_competed
            self.require(may_repeat, "P3 repeat_after_outcome", record)
        if message.drain_time and call_time > message.drain_time and tag not in self.erased_tags:
            self.require(
                aggregator.start_time < message.drain_time, "P3 repeat_after_drain", record
            )
            self.standby_repeats.append(record)

    def check_standby_repeats(self) -> None:
        """A standby may have had the message from before the drain only after an earlier failover,
        which a gateway may journal later than the hand-over."""
        for record in self.standby_repeats:
            message = self.messages[int(record.fields[0])]
            may_have_moved = message.is_interrupted or message.gateways != [message.submitter]
            may_have_moved |= message.submitter.has_competitor
            self.require(may_have_moved, "P3 repeat_after_drain", record)

    def end_hold(self, record: Record) -> tuple[Process, int]:
        aggregator, tag = self.processes[record.pid], int(record.fields[0])
        if aggregator.actions.get(tag) == "handed":
            aggregator.held_bytes -= self.messages[tag].size
        aggregator.actions[tag] = record.kind
        return aggregator, tag

    def handle_release(self, record: Record) -> None:
        aggregator, tag = self.end_hold(record)
        aggregator.released_tags.add(tag)

    def handle_settle(self, record: Record) -> None:
        aggregator, tag = self.end_hold(record)
        message = self.messages[tag]
        self.release_charge(message)
        message.verdicts.add(int(record.fields[1]))
        if record.fields[1] != "0":
            message.submitter.rejected_tags.add(tag)
        aggregator.disk.settled_tags.add(tag)

    def handle_episode_end(self, record: Record) -> None:
        self.check_due_reports()
        self.check_overtakes()

    def handle_ledger(self, record: Record) -> None:
        self.ledger[int(record.fields[0])].append(int(record.fields[1]))

    def handle_finished(self, record: Record) -> None:
        self.is_finished = True
        for name, disk in self.disks.items():
            is_drained = name.endswith(".snapshot") or not disk.stored_tags
            self.require(is_drained, "P5 lost_message", (name, sorted(disk.stored_tags)[:5]))
        for tag, message in self.messages.items():
            is_withheld = message.is_refused or "not_delivered" in message.outcomes
            is_true = not is_withheld or message.first_handover_time is None
            self.require(is_true, "P2 false_not_delivered", tag)
            if self.has_transactions():
                self.check_ledger_rows(tag, message)
        for gateway in self.gateways:
            self.check_send_order(gateway.queue)
        self.check_restart_order()
        self.check_standby_repeats()

    def check_ledger_rows(self, tag: int, message: Message) -> None:
        codes = self.ledger[tag]
        self.require(len(codes) <= 1, "P3 second_effect", tag)
        if message.confirmation_time and tag not in self.erased_tags:
            outcomes = {f"{'rejected' if code else 'delivered'} {code}" for code in codes}
            self.require(message.outcomes <= outcomes, "P1 uncommitted_outcome", tag)


def check_journal(records: Iterable[Record]) -> list[tuple[str, str]]:
    """Returns the rule and the subject of each violation."""
    checker = Checker()
    for record in records:
        checker.handle_record(record)
    checker.require(checker.is_finished, "unfinished", "the run has no `finished` record")
    return checker.violations


def count_records(records: Iterable[Record]) -> Counter[str]:
    """Counts what a run exercised: records by kind, faults by name and outcomes by value."""
    counts: Counter[str] = Counter()
    for _, _, kind, fields in records:
        detail_index = {"fault": 0, "outcome": 2, "handed": 3}.get(kind)
        counts[kind if detail_index is None else f"{kind} {fields[detail_index]}"] += 1
    return counts
