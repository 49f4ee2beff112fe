"""The rules of P5 for old, empty and cloned disks."""

import copy

from history import Disk, History, Process
from journal import Record

# A reply has at most this many `later_tags` per stream.
MAX_LATER_TAG_COUNT = 1024
# In `receipts_lost`, it stands for the streams that an outbox no longer lists.
UNLISTED_STREAM_ID = "0" * 32


class DiskRules(History):
    def __init__(self) -> None:
        super().__init__()
        self.rollback_count = 0
        self.rollback_time = 0
        # Tags whose receipts a rollback may have erased, those reported as lost, and names whose
        # outbox was replaced or is not their only one.
        self.erased_tags: set[int] = set()
        self.lost_tags: set[int] = set()
        self.copied_names: set[str] = set()
        self.outbox_copy_time = 0
        # Reports that are due by the end of the episode: (role, tag) and (role, sender name).
        self.due_lost_reports: set[tuple[str, int]] = set()
        self.due_behind_reports: set[tuple[str, str]] = set()

    def handle_copied(self, record: Record) -> None:
        source, destination = record.fields
        old, new = self.disks[destination], copy.deepcopy(self.disks[source])
        confirmed_tags = {tag for tag, each in self.messages.items() if each.confirmation_time}
        if destination == "receipts":
            self.rollback_time = record.time
            self.roll_back_receipts(new, confirmed_tags)
            return
        if not destination.endswith(".snapshot"):
            self.outbox_copy_time = record.time
        if source == "receipts":
            new.confirmed_tags = confirmed_tags - self.erased_tags
        elif destination != "clone" and not destination.endswith(".snapshot"):
            name = next(each.name for each in self.gateways if each.disk_name == destination)
            self.copied_names.add(name)
            if old.confirmed_tags - new.known_tags - self.erased_tags:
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

    def list_unlisted_tags(self, process: Process, name: str, sequences: range) -> list[int]:
        """An aggregator's record does not tell which outbox of `name` it is about."""
        gateways = [process] if process.role == "gateway" else self.gateways
        disks = {id(each.disk): each.disk for each in gateways if each.name == name}
        return [
            tag
            for disk in disks.values()
            for tag in disk.known_tags
            if (identity := self.messages[tag].identity)
            and int(identity.partition(":")[2]) in sequences
        ]

    def is_evicted_range(self, name: str, tags: list[int]) -> bool:
        """An outbox lists an evicted stream only if it is a backup or one of several."""
        if not tags or name not in self.copied_names:
            return False
        messages = [self.messages[tag] for tag in tags]
        has_outcomes = all(each.confirmation_time or each.is_forgotten for each in messages)
        return has_outcomes and messages[0].is_evicted

    def handle_receipts_lost(self, record: Record) -> None:
        process = self.processes[record.pid]
        name = process.name if process.role == "gateway" else record.fields[0]
        if record.fields[1] == UNLISTED_STREAM_ID:
            # It is an upper bound, and always comes with an exact range.
            tags = self.list_unlisted_tags(process, name, range(*map(int, record.fields[2:])))
            has_evicted = any(each.is_evicted for each in self.messages.values())
            is_true = self.rollback_count > 0 or (name in self.copied_names and has_evicted)
        else:
            tags = self.list_tags(record)
            is_erased = self.rollback_count > 0 and self.erased_tags.issuperset(tags)
            is_true = is_erased or self.is_evicted_range(name, tags)
            self.lost_tags.update(tags)
        self.require(is_true, "P5 false_receipts_lost", record)
        if "ignores_reports" in process.flags:
            process.waiting_names.add(name)
            return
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
        if "ignores_reports" not in process.flags:
            self.due_behind_reports.discard((process.role, name))
        elif process.role == "gateway" and not process.has_used_outbox:
            process.disk.has_first_report = True

    def handle_through_tag(self, record: Record) -> None:
        self.processes[record.pid].through_tags[record.fields[0]] = int(record.fields[1])

    def handle_later_tag(self, record: Record) -> None:
        self.processes[record.pid].later_tags[record.fields[0]].append(int(record.fields[1]))

    def handle_settled_stream(self, record: Record) -> None:
        """An application resubmits what `settled_tags` does not cover. A covered message that is
        unsettled would be lost, and an uncovered one that is confirmed would take effect twice."""
        process, stream_id = self.processes[record.pid], record.fields[0]
        through_tag = process.through_tags.setdefault(stream_id, -1)
        later_tags = process.later_tags.pop(stream_id, [])
        submitter = self.submitters_by_stream.get(stream_id)
        reported_tags = [through_tag] * (through_tag >= 0) + later_tags
        is_true = reported_tags == sorted(set(reported_tags)) and all(
            tag in self.messages and self.messages[tag].submitter is submitter
            for tag in reported_tags
        )
        self.require(is_true, "P5 false_settled_tag", record)
        later_tag_set = set(later_tags)
        for tag in submitter.queue if submitter else []:
            message = self.messages[tag]
            if message.get_stream_id() != stream_id:
                continue
            if tag <= through_tag or tag in later_tag_set:
                is_settled = message.verdicts or message.is_evicted
                self.require(is_settled, "P5 false_settled_tag", (tag, record))
            elif len(later_tags) < MAX_LATER_TAG_COUNT or tag < later_tags[-1]:
                is_missing = self.is_confirmed_before(process, tag)
                self.require(not is_missing, "P5 missing_settled_tag", (tag, record))

    def handle_settled_tags_end(self, record: Record) -> None:
        """The list must reach the last start of the name that has a confirmed message."""
        process = self.processes[record.pid]
        submitters = [self.submitters_by_stream.get(each) for each in process.through_tags]
        process.through_tags.clear()
        for gateway in reversed(self.gateways):
            # A report covers one connection, which a start of a group may not have used.
            if gateway in submitters or (gateway.name == process.name and "group" in gateway.flags):
                break
            if gateway.name == process.name and not self.may_be_other_program(process, gateway):
                tags = (tag for tag in gateway.queue if self.messages[tag].submitter is gateway)
                is_missing = any(self.is_confirmed_before(process, tag) for tag in tags)
                self.require(not is_missing, "P5 missing_settled_tag", record)

    def may_be_other_program(self, process: Process, gateway: Process) -> bool:
        """An unnamed outbox that has attached before cannot tell another outbox's starts from those
        of a second program, whose tags would make it skip its own batches.
        journal/limits-of-the-promises.md has the proof."""
        is_other_outbox = process.disk.creation_time != gateway.disk.creation_time
        return is_other_outbox and process.has_used_outbox and "outbox_name" not in process.flags

    def is_confirmed_before(self, process: Process, tag: int) -> bool:
        """Whether the store had the receipt of `tag` at the attach that the report comes from. A
        report is stored, so that attach may precede `process`, but not the latest outbox copy."""
        message = self.messages[tag]
        report_time = process.start_time
        if message.submitter.name in self.copied_names:
            report_time = min(report_time, self.outbox_copy_time)
        confirmation_time = message.confirmation_time or report_time
        return confirmation_time < report_time and tag not in self.erased_tags

    def check_due_reports(self) -> None:
        lost_reports = sorted(self.due_lost_reports)
        self.require(not lost_reports, "P5 unreported_receipt_loss", lost_reports[:5])
        self.require(not self.due_behind_reports, "P5 unreported_outbox", self.due_behind_reports)
        self.due_lost_reports, self.due_behind_reports = set(), set()
