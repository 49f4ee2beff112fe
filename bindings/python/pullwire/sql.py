"""Receipts in SQLite or PostgreSQL, and a consumer that applies each message exactly once."""

import asyncio
import atexit
import functools
import inspect
import os
import threading
import weakref
from collections.abc import Callable, Sequence
from dataclasses import dataclass
from typing import Any, Self

from . import _native
from ._endpoints import Receiver, StrPath, _open_logs, close_on_exit
from .types import Closed, Error, Event, Header, MessageId, Priority

if not hasattr(_native, "Consumer"):
    raise ImportError("pullwire was built without SQL; build it with PULLWIRE_BUILD_STORES=ON")

Transaction = _native.Transaction


@dataclass(frozen=True)
class Sqlite:
    path: StrPath
    busy_timeout: float = 5.0


@dataclass(frozen=True)
class Postgres:
    connection_string: str
    statement_timeout: float = 10.0
    takeover_timeout: float = 0.2


@dataclass(frozen=True)
class BatchMessage:
    """The fields of a Message. The consumer settles it."""

    payload: memoryview
    id: MessageId
    sender_name: str
    connection_name: str
    tag: int
    redelivered: bool
    ordered: bool
    delivery_count: int
    headers: list[Header]
    priority: Priority = Priority.NORMAL


def open_receipt_store(database: Sqlite | Postgres) -> _native.BuiltInReceiptStore:
    """Returns a store for the `receipts` of a Receiver, which standbys can share."""
    return _native.open_sql_receipt_store(database)


def promote_store(database: Postgres) -> None:
    """Makes a copy of a store usable in place of its original, which must be unreachable."""
    if not isinstance(database, Postgres):
        raise TypeError(f"database must be a Postgres, not {type(database).__name__}")
    _native.promote_postgres_store(database)


def _call_handler(handler: Callable[..., object], *arguments: object) -> None:
    # A plain function that wraps an async one is recognized only by its result.
    if inspect.iscoroutine(result := handler(*arguments)):
        asyncio.run(result)


class Consumer(_native.Consumer):
    """A receiver whose threads apply each message to `database` exactly once, until `close`.

    `apply` gets a batch, in order, and must have no effect outside the transaction. Statements
    refer to their parameters as $1, $2 and so on. After an exception, the batch is split until the
    failing message is alone, which is then retried while the others commit.
    `schema` runs at every start, so its statements must be repeatable.
    `receiver_options` are those of Receiver, without `receipts`. No callback may call `close`.
    A parameter is None, an int from -2**63 to 2**63 - 1, a float, a str or a bytes-like object.
    Use `Transaction.insert_row` for an INSERT: it lets the rows of a batch share one statement.
    """

    def __init__(
        self,
        credentials: _native.Credentials,
        *,
        database: Sqlite | Postgres,
        apply: Callable[[Transaction, list[BatchMessage]], None],
        schema: Sequence[str] = (),
        worker_count: int = 2,
        max_batch_size: int = 512,
        on_event: Callable[[_native.Receiver, Event], None] | None = None,
        on_failure: Callable[[BatchMessage, Error], None] | None = None,
        **receiver_options: Any,
    ) -> None:
        if any(map(inspect.iscoroutinefunction, (apply, on_event, on_failure))):
            raise TypeError("apply, on_event and on_failure must not be async")
        bound = inspect.signature(Receiver).bind(credentials, receipts=None, **receiver_options)
        bound.apply_defaults()
        is_open, reference = threading.Event(), weakref.ref(self)

        def forward_event(event: Event) -> None:
            is_open.wait()
            if on_event is None:
                return
            if (consumer := reference()) is None:
                raise Closed("closed", "the consumer was dropped before on_event got the event")
            _call_handler(on_event, consumer.receiver, event)

        arguments = bound.arguments | {
            "apply": apply,
            "schema": schema,
            "worker_count": worker_count,
            "max_batch_size": max_batch_size,
            "on_event": forward_event,
            "on_failure": on_failure and functools.partial(_call_handler, on_failure),
        }
        with _open_logs(bound.arguments["key_log_file"]) as (log, key_log):
            try:
                super().__init__(database, arguments, log, key_log)
                _open_consumers.add(self)
            finally:
                is_open.set()

    def close(self, timeout: float | None) -> None:
        """Finishes the workers' current batches, for up to `timeout`, and closes the receiver."""
        try:
            super().close(timeout)
        except Error:
            _open_consumers.discard(self)
            raise
        _open_consumers.discard(self)

    def __enter__(self) -> Self:
        return self

    def __exit__(self, exception_type: type[BaseException] | None, *_: object) -> None:
        close_on_exit(self, exception_type is not None)


# A consumer stays here while its threads run, so that none of them drops the last reference.
_open_consumers: set[Consumer] = set()
os.register_at_fork(after_in_child=_open_consumers.clear)


@atexit.register
def _close_open_consumers() -> None:
    for consumer in list(_open_consumers):
        close_on_exit(consumer, is_failing=True)
