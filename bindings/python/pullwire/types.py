"""Value types. Sizes are in bytes, rates in bytes per second and durations in seconds."""

import enum
import os
from collections.abc import Iterable, Sequence
from dataclasses import dataclass
from typing import Final, NamedTuple, Protocol


class Error(Exception):
    """A failed call. `code` names the cause, such as "closed" or "storage_locked"."""

    def __init__(self, code: str, message: str) -> None:
        super().__init__(code, message)
        self.code = code
        self.message = message

    def __str__(self) -> str:
        return f"{self.code}: {self.message}"


class Timeout(Error):
    """The error with the code "timeout"."""


class Closed(Error):
    """The error with the code "closed"."""


def create_error(code: str, message: str) -> Error:
    return {"timeout": Timeout, "closed": Closed}.get(code, Error)(code, message)


class InMemory(enum.Enum):
    IN_MEMORY = enum.auto()


IN_MEMORY: Final = InMemory.IN_MEMORY
"""Selects an outbox or a receipt store that ends with the process."""

REJECTED_TOO_LARGE: Final = 2**32 - 1
REJECTED_TOO_MANY_DELIVERIES: Final = 2**32 - 2
REJECTED_UNKNOWN_HEADER: Final = 2**32 - 3
REJECTED_MALFORMED: Final = 2**32 - 4
"""The rejection codes of `max_message_size`, `max_delivery_count` and `known_headers`."""


class Outcome(enum.StrEnum):
    DELIVERED = enum.auto()
    REJECTED = enum.auto()
    NOT_DELIVERED = enum.auto()
    UNKNOWN = enum.auto()


class Cancellation(enum.StrEnum):
    NONE = enum.auto()
    REQUESTED = enum.auto()
    EXPIRED = enum.auto()


class Priority(enum.StrEnum):
    """A HIGH message goes ahead of the NORMAL ones. Each class has its own order."""

    NORMAL = enum.auto()
    HIGH = enum.auto()


class Compression(enum.StrEnum):
    """A sender's codec. LZ4 saves CPU time at both ends, and ZSTD suits narrow links.

    The default is NONE, because the size of a compressed message can reveal its contents. Compress
    only if no message mixes one party's text with another's secrets. See journal/compression.md.
    """

    NONE = enum.auto()
    LZ4 = enum.auto()
    ZSTD = enum.auto()


class EventKind(enum.StrEnum):
    CONNECTED = enum.auto()
    DISCONNECTED = enum.auto()
    CONNECT_FAILED = enum.auto()
    WRITABLE = enum.auto()
    STORED = enum.auto()
    STORAGE_FAILED = enum.auto()
    STORAGE_RECOVERED = enum.auto()
    RECEIPTS_LOST = enum.auto()
    OUTBOX_BEHIND = enum.auto()
    DELIVERY_FAILING = enum.auto()
    STORAGE_DAMAGED = enum.auto()
    INGRESS_RULE_MISSING = enum.auto()
    FAILED_OVER = enum.auto()


class Limiter(enum.StrEnum):
    NONE = enum.auto()
    APPLICATION = enum.auto()
    MEMORY = enum.auto()
    LINK_BUDGET = enum.auto()
    UPLINK = enum.auto()
    NO_PATH = enum.auto()
    STORAGE = enum.auto()


class Verdict(enum.IntEnum):
    CONSUMED = 0
    REJECTED = 1
    FORGOTTEN = 2


class TransactionKind(enum.IntEnum):
    """A READ is not committed. A TAKEOVER should end transactions that hold its locks for long."""

    READ = 0
    WRITE = 1
    TAKEOVER = 2


class ClaimResult(enum.IntEnum):
    GRANTED = 0
    FENCED = 1
    ALREADY_SETTLED = 2


class Header(NamedTuple):
    """A receiver rejects a `must_understand` header that is not among its `known_headers`."""

    name: str
    value: str
    must_understand: bool = False


class MessageId(NamedTuple):
    stream_id: bytes
    sequence: int


@dataclass(frozen=True)
class Uplink:
    """One way out of this host. With both strings empty, the routing table decides."""

    interface: str = ""
    local_address: str = ""
    backup: bool = False


@dataclass(frozen=True)
class ReceiverAddress:
    name: str
    addresses: Sequence[str]


@dataclass(frozen=True)
class RecoveredState:
    pending_tags: list[int]
    last_stored_tag: int | None
    last_high_priority_tag: int | None = None


@dataclass(frozen=True)
class OutboxEntry:
    """A pending message or an unacknowledged outcome. Damage can destroy `tag` and `payload`."""

    id: MessageId
    tag: int | None
    ordered: bool
    pending: bool
    payload: bytes | None
    outcome: Outcome
    rejection_code: int
    rejection_reason: str
    reply: bytes
    headers: list[Header]
    cancellation: Cancellation


@dataclass(frozen=True)
class StreamRange:
    stream_id: bytes
    sequences: range


@dataclass(frozen=True)
class SettledTags:
    stream_id: bytes
    through_tag: int | None
    later_tags: list[int]


@dataclass(frozen=True)
class Event:
    kind: EventKind
    peer_name: str
    error: Error | None
    ranges: list[StreamRange]
    settled_tags: list[SettledTags]
    receiver_name: str = ""
    priority: Priority = Priority.NORMAL


@dataclass(frozen=True)
class PathStatistics:
    index: int
    remote_address: str
    usable: bool
    round_trip_time: float
    rate: int
    mtu: int
    packets: int
    bytes: int
    lost_packets: int
    uplink: str
    tcp: bool


@dataclass(frozen=True)
class ConnectionStatistics:
    peer_name: str
    connected: bool
    limiter: Limiter
    oldest_unconfirmed_age: float
    buffered_bytes: int
    pending_messages: int
    delivered_messages: int
    rejected_messages: int
    delivered_bytes: int
    reconnects: int
    paths: list[PathStatistics]
    pending_bytes: int
    oldest_queued_age: float
    receiver_name: str


@dataclass(frozen=True)
class CreditStatistics:
    granted: int
    arrived: int
    lost: int
    written_off: int
    expired: int
    outstanding: int
    late: int


@dataclass(frozen=True)
class HealthStatistics:
    certificate_expiry_time: int
    storage_failing: bool
    storage_faults: int
    failing_deliveries: int


@dataclass(frozen=True)
class SenderStatistics:
    packets_sent: int
    packets_received: int
    invalid_packets: int
    retransmitted_bytes: int
    connections: list[ConnectionStatistics]
    health: HealthStatistics


@dataclass(frozen=True)
class ReceiverStatistics:
    packets_received: int
    packets_sent: int
    invalid_packets: int
    trimmed_packets: int
    socket_drops: int
    revocations: int
    handshakes: int
    failed_handshakes: int
    consumed_messages: int
    rejected_messages: int
    connection_count: int
    unconsumed_bytes: int
    peak_unconsumed_bytes: int
    memory_budget: int
    link_estimate: int
    credit: CreditStatistics
    connections: list[ConnectionStatistics]
    health: HealthStatistics
    unacknowledged_reports: int
    unscheduled_bytes: int
    lost_unscheduled_bytes: int
    ingress_rule_failures: int


@dataclass(frozen=True)
class Receipt:
    """One verdict for the sequences [begin, end), and the conditions for storing it."""

    sender_name: str
    stream_id: bytes
    begin: int
    end: int
    verdict: Verdict
    tag: int | None
    rejection_code: int
    rejection_reason: bytes
    outbox_name: bytes
    connection_name: bytes
    epoch: int
    owner_token: bytes
    incarnation: int
    first_sequence: int
    min_watermark: int
    completed_sequence: int
    reply: bytes = b""
    # These three identify the message for which the receipt was made. Keep them unchanged.
    fingerprint_sequence: int = 0
    fingerprint: int = 0
    previous_fingerprint: int = 0


@dataclass(frozen=True)
class LegacyReceipt:
    """A receipt as releases with wire version 3 stored it, for `import_legacy_receipts`."""

    sender_name: str
    stream_id: bytes
    stream_index: int
    begin: int
    end: int
    verdict: Verdict
    tag: int | None
    rejection_code: int
    rejection_reason: bytes


class StoredRow(NamedTuple):
    """The key and the value are opaque. The version counts the row's writes, from 1."""

    key: bytes
    version: int
    value: bytes


class ReceiptTransaction(Protocol):
    """One transaction on a table of rows. No method may be async.

    An optional method `get_incarnation() -> int` returns a number that changes whenever the
    database may have lost a commit while receivers kept running, as in a failover.
    """

    def lock_rows(self, keys: list[bytes]) -> None:
        """Locks the existing rows of `keys`, in order. Later reads see all earlier commits."""

    def read_rows(self, keys: list[bytes]) -> Iterable[StoredRow]:
        """Returns the rows of `keys` that exist, in any order."""

    def list_rows(self, begin: bytes, end: bytes, max_count: int) -> Iterable[StoredRow]:
        """Returns the first `max_count` rows with `begin <= key < end`, ascending."""

    def write_rows(self, rows: list[StoredRow]) -> None:
        """Stores each row, or deletes it if its value is empty.

        Raises unless each replaces the version before its own, or for version 1 is new.
        """

    def commit(self) -> None:
        """Returns only when the writes are durable."""

    def close(self) -> None:
        """The last call. Rolls the transaction back unless it was committed."""


class ReceiptStore(Protocol):
    """The application's durable store. Library threads call it, and retry after an exception.

    An optional method `is_shared() -> bool` returns False if only one process can use it.
    """

    def get_id(self) -> bytes:
        """Returns the 16 random bytes drawn when the store was created."""

    def begin_transaction(self, kind: TransactionKind) -> ReceiptTransaction:
        """Several transactions may be open at once, each on its own thread."""


@dataclass(frozen=True)
class AuditOptions:
    """Where an endpoint records each message's outcome. See pullwire/audit.hpp."""

    directory: str | os.PathLike[str]
    max_size: int = 2**30


@dataclass(frozen=True)
class AuditRecord:
    """Times are seconds since 1970."""

    sender_name: str
    connection_name: str
    id: MessageId
    tag: int
    size: int
    outcome: Outcome
    rejection_code: int
    delivery_count: int
    start_time: float
    end_time: float


@dataclass(frozen=True)
class AuditGap:
    """The log may lack records that ended between these times. None is unlimited."""

    cause: str
    begin_time: float | None
    end_time: float | None


@dataclass(frozen=True)
class MemberOptions:
    """How a receiver joins the member list of a group when it opens. See pullwire/receiver.hpp."""

    group_name: str
    addresses: Sequence[str] = ()
    weight: int = 1


@dataclass(frozen=True)
class MemberStatus:
    """A listed member, and what it has last reported. `report_time` is in seconds since 1970."""

    group_name: str
    name: str
    addresses: list[str]
    weight: int
    connection_count: int
    report_time: float | None

    @property
    def drained(self) -> bool:
        """Whether it is draining and has reported that it carries nothing."""
        return self.weight == 0 and self.report_time is not None and self.connection_count == 0


@dataclass(frozen=True)
class GatewayStatus:
    """The latest report of one outbox; see pullwire/fleet.hpp. Times are seconds since 1970."""

    sender_name: str
    outbox_name: bytes
    receiver_name: str
    online: bool
    last_contact_time: float
    lag: float
    pending_messages: int
    pending_bytes: int
    oldest_acceptance_time: float | None
    last_stored_tag: int | None
    version: str
    certificate_expiry_time: float | None
