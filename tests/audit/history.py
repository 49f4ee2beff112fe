"""What the journal of an audit run has shown so far. The rules read and extend it."""

from collections import Counter, defaultdict
from dataclasses import dataclass, field

from journal import Record

# The streams that a receiver of an earlier release kept per sender name.
KEPT_STREAM_COUNT = 1024


@dataclass
class Message:
    submitter: "Process"
    size: int
    is_ordered: bool
    # In a group; otherwise 0.
    key: int
    submit_time: int
    identity: str | None = None
    # The codes that an application settled it with; 0 is `consume`.
    verdicts: set[int] = field(default_factory=set)
    # Those of `verdicts` that were given before a hand-over under a later epoch.
    unfenced_verdicts: set[int] = field(default_factory=set)
    # The highest epoch of its hand-overs since the last rollback, and the time of that one.
    highest_epoch: int = 0
    highest_epoch_time: int = 0
    outcomes: set[str] = field(default_factory=set)
    # The time of its first `delivered` or `rejected`.
    confirmation_time: int | None = None
    first_handover_time: int | None = None
    has_unflagged_handover: bool = False
    is_stored: bool = False
    is_refused: bool = False
    # Whether its payload is known to count against `send_buffer`.
    is_charged: bool = False
    # Whether an earlier release may have evicted its stream.
    is_evicted: bool = False
    # Whether it then ended as `unknown`.
    is_forgotten: bool = False
    # Whether it was pending when a session ended otherwise than by the receiver's `close`.
    is_interrupted: bool = False
    # When a receiver that had settled it finished a drain, and the epoch of that hand-over.
    drain_time: int | None = None
    drain_epoch: int = 0
    # The gateway processes that had it pending.
    gateways: list["Process"] = field(default_factory=list)

    def get_stream_id(self) -> str:
        return (self.identity or "").partition(":")[0]


@dataclass
class Disk:
    """What the journal proves about the contents of an outbox or a receipt store."""

    # Outbox: the tags that it may know, that it must report, and that it has an outcome for.
    known_tags: set[int] = field(default_factory=set)
    stored_tags: set[int] = field(default_factory=set)
    confirmed_tags: set[int] = field(default_factory=set)
    # Receipt store: the tags that it may have a receipt for. A snapshot has `confirmed_tags` too.
    settled_tags: set[int] = field(default_factory=set)
    # Outbox: the start time of the gateway that created it, which its copies share.
    creation_time: int | None = None
    # Outbox: the starts that may have attached it. A kill can hide a `connected` record.
    online_start_count: int = 0
    # Outbox: whether the `outbox_behind` of its first attach is unacknowledged.
    has_first_report: bool = False


@dataclass(eq=False)
class Process:
    role: str
    name: str
    disk_name: str
    disk: Disk
    start_time: int
    # Gateway: the count of its name's starts, this one included.
    start_index: int = 0
    flags: dict[str, str] = field(default_factory=dict)
    is_closing: bool = False
    has_ended: bool = False
    # Gateway: whether an earlier start may have attached its outbox, and left no report of that.
    has_used_outbox: bool = False
    # The times of its `connected` events, by peer name.
    connect_times: defaultdict[str, list[int]] = field(default_factory=lambda: defaultdict(list))
    # Aggregator: a time after it had opened its store.
    open_time: int = 0
    # Gateway: whether another one with its name has run at the same time.
    has_competitor: bool = False
    # Gateway: its tags in send order, those without an outcome, and those with one.
    queue: list[int] = field(default_factory=list)
    pending_tags: set[int] = field(default_factory=set)
    reported_tags: set[int] = field(default_factory=set)
    # Gateway: the highest tag that it submitted and that was handed over, by `is_ordered`.
    highest_handed_tags: Counter[bool] = field(default_factory=Counter)
    # Gateway: the tags that it submitted and an application rejected.
    rejected_tags: set[int] = field(default_factory=set)
    # Gateway: payloads without an outcome. Aggregator: unsettled payloads.
    held_bytes: int = 0
    # Aggregator: the last action on each tag, and the released tags that have not come again.
    actions: dict[int, str] = field(default_factory=dict)
    released_tags: set[int] = field(default_factory=set)
    # Aggregator: the epoch of each tag's last hand-over, and the sender names whose `receipts_lost`
    # it has left unacknowledged.
    epochs: dict[int, int] = field(default_factory=dict)
    waiting_names: set[str] = field(default_factory=set)
    # The `settled_tags` being journaled, by stream: `through_tag`, and `later_tags`.
    through_tags: dict[str, int] = field(default_factory=dict)
    later_tags: defaultdict[str, list[int]] = field(default_factory=lambda: defaultdict(list))


class History:
    def __init__(self) -> None:
        self.violations: list[tuple[str, str]] = []
        self.mode = ""
        self.processes: dict[int, Process] = {}
        self.gateways: list[Process] = []
        self.start_counts: Counter[str] = Counter()
        self.messages: dict[int, Message] = {}
        self.tags_by_id: dict[str, int] = {}
        self.submitters_by_stream: dict[str, Process] = {}
        self.disks: defaultdict[str, Disk] = defaultdict(Disk)

    def require(self, condition: object, rule: str, subject: object) -> None:
        if not condition:
            self.violations.append((rule, str(subject)))

    def has_shared_store(self) -> bool:
        return self.mode not in ("memory", "directory")

    def has_transactions(self) -> bool:
        return self.mode.endswith("transaction")

    def list_tags(self, record: Record) -> list[int]:
        _, stream_id, begin, end = record.fields
        identities = (f"{stream_id}:{sequence}" for sequence in range(int(begin), int(end)))
        return [self.tags_by_id[identity] for identity in identities if identity in self.tags_by_id]
