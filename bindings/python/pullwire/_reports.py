"""Decides when the reports of an endpoint are acknowledged. The native code never does that."""

import asyncio
import collections
import inspect
import itertools
from collections.abc import Callable, Iterable

from ._interrupts import UnreturnedItems
from .types import Event, EventKind

REPORT_KINDS = (EventKind.RECEIPTS_LOST, EventKind.OUTBOX_BEHIND, EventKind.STORAGE_DAMAGED)
# Seconds.
_RETRY_INTERVAL = 1.0

ReportKey = tuple[EventKind, str] | None
"""The kind and the sender name that a receiver's acknowledgement covers, or None for a sender's."""


def _has_covered_report(events: Iterable[Event], key: ReportKey) -> bool:
    return any(
        event.kind in REPORT_KINDS and key in (None, (event.kind, event.peer_name))
        for event in events
    )


class ReportState:
    """The events of one endpoint, from their poll until the application has handled them."""

    def __init__(self, unreturned: UnreturnedItems, is_explicit: bool) -> None:
        self._unreturned = unreturned
        self.is_explicit = is_explicit
        self.is_acknowledged_by_poll = not is_explicit
        # The result of the latest poll.
        self.polled: list[Event] = []
        # Those that an asyncio handler has yet to get, and the reports for which it has raised.
        self.queued: collections.deque[Event] = collections.deque()
        self.failed: list[Event] = []

    def may_acknowledge(self, key: ReportKey) -> bool:
        """A native acknowledgement covers each polled report of `key`. It is omitted while the
        application has yet to get one of those; the acknowledgement of that one covers all."""
        unreturned = (event.convert_event() for event in self._unreturned.events)
        return not _has_covered_report(itertools.chain(unreturned, self.queued, self.failed), key)


class EventDispatcher:
    """Calls an asyncio adapter's handler, and repeats a report until that has returned for it."""

    def __init__(
        self,
        state: ReportState,
        handler: Callable[[Event], object],
        acknowledge_report: Callable[[Event], None],
        get_key: Callable[[Event], ReportKey],
    ) -> None:
        self._state, self._handler = state, handler
        self._acknowledge_report, self._get_key = acknowledge_report, get_key
        self._loop = asyncio.get_running_loop()
        self._running: dict[asyncio.Task[object], Event] = {}
        self.is_closed = False

    def call_handlers(self) -> None:
        queued = self._state.queued
        try:
            while queued:
                event = queued[0]
                try:
                    del queued[0]
                    self._call_handler(event)
                except BaseException:
                    self._retry_report(event)
                    raise
        finally:
            if queued:
                self._loop.call_soon(self.call_handlers)

    def _call_handler(self, event: Event) -> None:
        # A plain function that wraps an async one is recognized only by its result.
        if inspect.iscoroutine(result := self._handler(event)):
            task = self._loop.create_task(result)
            self._running[task] = event
            task.add_done_callback(self._finish_task)
        else:
            self._finish_event(event)

    def _finish_task(self, task: "asyncio.Task[object]") -> None:
        event = self._running.pop(task)
        if task.cancelled() or task.exception():
            self._retry_report(event)
        if not task.cancelled():
            task.result()  # The loop logs an exception.
            self._finish_event(event)

    def _finish_event(self, event: Event) -> None:
        if event.kind in REPORT_KINDS and not self._state.is_explicit:
            if not _has_covered_report(self._running.values(), self._get_key(event)):
                self._acknowledge_report(event)

    def _retry_report(self, event: Event) -> None:
        def queue_report() -> None:
            if not self.is_closed:
                self._state.queued.append(event)
                self._state.failed.remove(event)
                self.call_handlers()

        if event.kind in REPORT_KINDS:
            self._state.failed.append(event)
            self._loop.call_later(_RETRY_INTERVAL, queue_report)
