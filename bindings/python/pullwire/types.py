"""Value types. Sizes are in bytes, rates in bytes per second and durations in seconds."""

import enum
from collections.abc import Sequence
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
"""The rejection code of a message above the receiver's `max_message_size`."""


class Outcome(enum.StrEnum):
    DELIVERED = enum.auto()
    REJECTED = enum.auto()
    NOT_DELIVERED = enum.auto()
    UNKNOWN = enum.auto()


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
class SenderStatistics:
    packets_sent: int
    packets_received: int
    invalid_packets: int
    retransmitted_bytes: int
    connections: list[ConnectionStatistics]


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


@dataclass(frozen=True)
class Receipt:
    """One verdict for the sequences [begin, end). The key is sender_name, stream_id, begin, end."""

    sender_name: str
    stream_id: bytes
    stream_index: int
    begin: int
    end: int
    verdict: Verdict
    tag: int | None
    rejection_code: int
    rejection_reason: bytes


@dataclass(frozen=True)
class SenderReceipts:
    epoch: int
    receipts: Sequence[Receipt]


@dataclass(frozen=True)
class ReceiptCompaction:
    """Replaces the receipts of one stream whose `end <= below` with `summary`."""

    sender_name: str
    stream_id: bytes
    below: int
    summary: list[Receipt]


class ReceiptStore(Protocol):
    """The application's durable store. Library threads call it, and retry a call that raises.

    An optional method `count_takeovers(receiver_id: bytes) -> int` returns a number that rises
    whenever another receiver takes a name from `receiver_id`. It saves a call of `load_sender`
    for each active sender every 150 ms.
    """

    def get_id(self) -> bytes:
        """Returns the 16 random bytes drawn when the store was created."""

    def attach_sender(self, sender_name: str, receiver_id: bytes) -> SenderReceipts:
        """Makes `receiver_id` the owner, raises the epoch if the owner changes, then loads."""

    def load_sender(self, sender_name: str) -> SenderReceipts:
        """Reads the current epoch and receipts."""

    def commit_receipts(
        self, receipts: list[Receipt], compactions: list[ReceiptCompaction]
    ) -> None:
        """Adds `receipts`, skipping existing keys, applies `compactions`, and syncs."""
