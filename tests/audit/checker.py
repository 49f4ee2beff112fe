"""Checks the journal of an audit run against the promises of docs/guarantees.md.

A program journals an intent before a call and a result after it. A kill can therefore hide a
result, but never an intent. Tags are unique within a run.
"""

import copy
from collections import Counter, defaultdict
from collections.abc import Iterable
from dataclasses import dataclass, field

from journal import Record

MIN_CHARGE = 256
# What a receiver keeps: rejections per stream, and streams per sender name.
KEPT_REJECTION_COUNT = 128
KEPT_STREAM_COUNT = 1024
SHARED_MODES = ("postgres", "transaction")


@dataclass
class Message:
    submitter: "Process"
    size: int
    is_ordered: bool
    identity: str | None = None
    # The codes that an application settled it with; 0 is `consume`.
    verdicts: set[int] = field(default_factory=set)
    outcomes: set[str] = field(default_factory=set)
    # The time of its first `delivered` or `rejected`.
    confirmation_time: int | None = None
    first_handover_time: int | None = None
    has_unflagged_handover: bool = False
    is_stored: bool = False
    is_refused: bool = False
    # The gateway processes that had it pending.
    gateways: list["Process"] = field(default_factory=list)


@dataclass
class Disk:
    """What the journal proves about the contents of an outbox or a receipt store."""

    # Outbox: the tags that it may know, that it must report, and that it has an outcome for.
    known_tags: set[int] = field(default_factory=set)
    stored_tags: set[int] = field(default_factory=set)
    confirmed_tags: set[int] = field(default_factory=set)
    # Receipt store: the tags that it may have a receipt for. A snapshot has `confirmed_tags` too.
    settled_tags: set[int] = field(default_factory=set)


@dataclass(eq=False)
class Process:
    role: str
    name: str
    disk_name: str
    disk: Disk
    is_closing: bool = False
    has_ended: bool = False
    # Gateway: whether another one with its name has run at the same time.
    has_competitor: bool = False
    # Gateway: its tags in send order, those without an outcome, and those with one.
    queue: list[int] = field(default_factory=list)
    pending_tags: set[int] = field(default_factory=set)
    reported_tags: set[int] = field(default_factory=set)
    # Gateway: the tags that it submitted and an application rejected.
    rejected_tags: set[int] = field(default_factory=set)
    # Gateway: payloads without an outcome. Aggregator: unsettled payloads.
    held_bytes: int = 0
    # Aggregator: the last action on each tag, and the released tags that have not come again.
    actions: dict[int, str] = field(default_factory=dict)
    released_tags: set[int] = field(default_factory=set)


class Checker:
    def __init__(self) -> None:
        self.violations: list[tuple[str, str]] = []
        self.mode, self.send_buffer, self.memory_budget = "", 0, 0
        self.processes: dict[int, Process] = {}
        self.gateways: list[Process] = []
        self.messages: dict[int, Message] = {}
        self.tags_by_id: dict[str, int] = {}
        self.disks: defaultdict[str, Disk] = defaultdict(Disk)
        self.rollback_count = 0
        # Tags whose receipts a rollback may have erased, those reported as lost, and names whose
        # outbox was replaced.
        self.erased_tags: set[int] = set()
        self.lost_tags: set[int] = set()
        self.copied_names: set[str] = set()
        # Reports that are due by the end of the episode: (role, tag) and (role, sender name).
        self.due_lost_reports: set[tuple[str, int]] = set()
        self.due_behind_reports: set[tuple[str, str]] = set()
        self.ledger: defaultdict[int, list[int]] = defaultdict(list)
        self.handover_indexes: dict[int, int] = {}
        self.handover_call_times: dict[int, int] = {}
        self.is_finished = False

    def require(self, condition: object, rule: str, subject: object) -> None:
        if not condition:
            self.violations.append((rule, str(subject)))

    def handle_settings(self, record: Record) -> None:
        self.mode = record.fields[0]
        self.send_buffer, self.memory_budget = map(int, record.fields[1:])

    def handle_started(self, record: Record) -> None:
        role, name, disk_name = record.fields
        disk = Disk() if disk_name == "memory" else self.disks[disk_name]
        process = self.processes[record.pid] = Process(role, name, disk_name, disk)
        if role == "gateway":
            for other in self.gateways:
                if other.name == name and not other.has_ended:
                    other.has_competitor = process.has_competitor = True
            self.gateways.append(process)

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
        self.messages[tag] = Message(gateway, size, bool(is_ordered))
        gateway.disk.known_tags.add(tag)

    def handle_refused(self, record: Record) -> None:
        self.messages[int(record.fields[0])].is_refused = True
        self.require(record.fields[1] in ("would_block", "timeout"), "P7 wrong_refusal", record)

    def identify_message(self, record: Record) -> tuple[int, Message]:
        """The first two fields of `record` are a tag and a MessageId."""
        tag, identity = int(record.fields[0]), record.fields[1]
        message = self.messages[tag]
        message.identity = message.identity or identity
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
        tag, _ = self.identify_message(record)
        self.add_pending_tag(record)
        gateway = self.processes[record.pid]
        if record.fields[2] == "1" and gateway.disk_name != "memory":
            self.mark_stored(gateway, tag)
        # With an outcome on its way to the application, a message no longer counts in full.
        if not self.messages[tag].verdicts:
            gateway.held_bytes += max(self.messages[tag].size, MIN_CHARGE)
        self.require(gateway.held_bytes <= self.send_buffer, "P7 send_buffer", record)

    def mark_stored(self, gateway: Process, tag: int) -> None:
        self.messages[tag].is_stored = True
        if tag not in gateway.reported_tags:
            gateway.disk.stored_tags.add(tag)

    def list_tags(self, record: Record) -> list[int]:
        _, stream_id, begin, end = record.fields
        identities = (f"{stream_id}:{sequence}" for sequence in range(int(begin), int(end)))
        return [self.tags_by_id[identity] for identity in identities if identity in self.tags_by_id]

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
                tag in self.erased_tags or self.mode == "postgres"
            )
            self.require(len(message.outcomes) == 1 or may_differ, "P2 changed_outcome", record)
        elif outcome == "not_delivered":
            message.outcomes.add(outcome)
            self.require(gateway.is_closing and not message.is_stored, "P2 early_outcome", record)
        else:
            is_abandoned = gateway.is_closing and not message.is_stored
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

    def may_be_evicted(self, tag: int) -> bool:
        """Whether enough starts have followed the one that submitted `tag`."""
        submitter = self.messages[tag].submitter
        later_gateways = self.gateways[self.gateways.index(submitter) + 1 :]
        return sum(other.name == submitter.name for other in later_gateways) >= KEPT_STREAM_COUNT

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
            self.handover_indexes[tag] = len(self.handover_indexes)
            self.handover_call_times[tag] = call_time
            self.check_release_order(aggregator, tag)
        aggregator.released_tags.discard(tag)
        aggregator.actions[tag] = "handed"
        aggregator.held_bytes += message.size
        self.require(aggregator.held_bytes <= self.memory_budget, "P7 memory_budget", record)

    def check_repeat(self, record: Record, is_flagged: bool, call_time: int) -> None:
        """A paused process journals late, so only `call_time` proves a hand-over to be later."""
        aggregator, tag = self.processes[record.pid], int(record.fields[0])
        message = self.messages[tag]
        # `consume` has no epoch check, so a fenced receiver can confirm what its successor has.
        has_competed = self.mode in SHARED_MODES and any(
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

    def check_release_order(self, aggregator: Process, tag: int) -> None:
        message = self.messages[tag]
        # With a shared store, a receipt from a transaction or a standby may settle it instead.
        if self.mode in SHARED_MODES:
            aggregator.released_tags = {
                each for each in aggregator.released_tags if not self.messages[each].verdicts
            }
        for released_tag in aggregator.released_tags:
            released = self.messages[released_tag]
            is_earlier = released.submitter is message.submitter and released_tag < tag
            may_overtake = not is_earlier or not message.is_ordered
            self.require(may_overtake, "P4 release_order", (released_tag, tag))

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
        if not message.verdicts and tag in message.submitter.pending_tags:
            message.submitter.held_bytes -= max(message.size, MIN_CHARGE)
        message.verdicts.add(int(record.fields[1]))
        if record.fields[1] != "0":
            message.submitter.rejected_tags.add(tag)
        aggregator.disk.settled_tags.add(tag)

    def handle_copied(self, record: Record) -> None:
        source, destination = record.fields
        old, new = self.disks[destination], copy.deepcopy(self.disks[source])
        confirmed_tags = {tag for tag, each in self.messages.items() if each.confirmation_time}
        if destination == "receipts":
            self.roll_back_receipts(new, confirmed_tags)
            return
        if source == "receipts":
            new.confirmed_tags = confirmed_tags - self.erased_tags
        elif not destination.endswith(".snapshot"):
            disk_name = source if destination == "clone" else destination
            name = next(each.name for each in self.gateways if each.disk_name == disk_name)
            self.copied_names.add(name)
            if destination != "clone" and old.confirmed_tags - new.known_tags - self.erased_tags:
                self.due_behind_reports |= {("gateway", name), ("aggregator", name)}
        self.disks[destination] = new

    def roll_back_receipts(self, snapshot: Disk, confirmed_tags: set[int]) -> None:
        store = self.disks["receipts"]
        self.rollback_count += 1
        # A verdict that was journaled before the snapshot may have been stored after it.
        self.erased_tags |= store.settled_tags - snapshot.confirmed_tags
        running = [process for process in self.processes.values() if not process.has_ended]
        for gateway in (process for process in running if process.role == "gateway"):
            for tag in gateway.disk.confirmed_tags - snapshot.settled_tags:
                self.due_lost_reports |= {("gateway", tag), ("aggregator", tag)}
        # A receiver that keeps running may store an unconfirmed verdict after the rollback.
        is_live = any(process.role == "aggregator" for process in running)
        unstored_tags = store.settled_tags - confirmed_tags if is_live else set()
        store.settled_tags = snapshot.settled_tags | unstored_tags

    def handle_receipts_lost(self, record: Record) -> None:
        process, tags = self.processes[record.pid], self.list_tags(record)
        is_erased = self.rollback_count and self.erased_tags.issuperset(tags)
        is_evicted = tags and self.may_be_evicted(tags[-1])
        self.require(is_erased or is_evicted, "P5 false_receipts_lost", record)
        self.lost_tags.update(tags)
        self.due_lost_reports -= {(process.role, tag) for tag in tags}
        if process.role == "gateway":
            process.disk.confirmed_tags.difference_update(tags)
        else:
            # The acknowledgement of the report stores `forgotten` receipts for them.
            process.disk.settled_tags.update(tags)

    def handle_outbox_behind(self, record: Record) -> None:
        process = self.processes[record.pid]
        name = process.name if process.role == "gateway" else record.fields[0]
        is_in_memory = process.role == "gateway" and process.disk_name == "memory"
        self.require(is_in_memory or name in self.copied_names, "P5 false_outbox_behind", record)
        self.due_behind_reports.discard((process.role, name))

    def handle_episode_end(self, record: Record) -> None:
        lost_reports = sorted(self.due_lost_reports)
        self.require(not lost_reports, "P5 unreported_receipt_loss", lost_reports[:5])
        self.require(not self.due_behind_reports, "P5 unreported_outbox", self.due_behind_reports)
        self.due_lost_reports, self.due_behind_reports = set(), set()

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
            if self.mode == "transaction":
                self.check_ledger_rows(tag, message)
        for gateway in self.gateways:
            self.check_send_order(gateway.queue)
        self.check_restart_order()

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

    def check_ledger_rows(self, tag: int, message: Message) -> None:
        codes = self.ledger[tag]
        self.require(len(codes) <= 1, "P3 second_effect", tag)
        if message.confirmation_time and tag not in self.erased_tags:
            outcomes = {f"{'rejected' if code else 'delivered'} {code}" for code in codes}
            self.require(message.outcomes <= outcomes, "P1 uncommitted_outcome", tag)

    def check_send_order(self, queue: list[int]) -> None:
        tags = [tag for tag in queue if self.messages[tag].is_ordered]
        for earlier, later in zip(tags, tags[1:]):
            if later in self.handover_indexes:
                is_in_order = (
                    self.handover_indexes.get(earlier, 1 << 60) < self.handover_indexes[later]
                )
                self.require(is_in_order, "P4 send_order", (earlier, later))


def check_journal(records: Iterable[Record]) -> list[tuple[str, str]]:
    """Returns the rule and the subject of each violation."""
    checker = Checker()
    for record in records:
        if handler := getattr(checker, f"handle_{record.kind}", None):
            handler(record)
    checker.require(checker.is_finished, "unfinished", "the run has no `finished` record")
    return checker.violations


def count_records(records: Iterable[Record]) -> Counter[str]:
    """Counts what a run exercised: records by kind, faults by name and outcomes by value."""
    counts: Counter[str] = Counter()
    for _, _, kind, fields in records:
        detail_index = {"fault": 0, "outcome": 2, "handed": 3}.get(kind)
        counts[kind if detail_index is None else f"{kind} {fields[detail_index]}"] += 1
    return counts
