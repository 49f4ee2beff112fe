"""Releases the messages of a loop that an exception has ended.

In C++ that exception destroys them. Python's loop variable keeps the failed message until the next
one replaces it, so it would come again after later messages, or never. The handler may still settle
it, so it is released only when the same thread or task next receives.
"""

import contextvars
import sys
import weakref
from collections.abc import Iterable, Iterator
from typing import Self

from . import _native
from ._native import Message


class LoopState:
    """Weak references to what a loop has taken."""

    def __init__(self, batch: "MessageBatch | None" = None) -> None:
        self.batch = None if batch is None else weakref.ref(batch)
        self.current: weakref.ref[Message] | None = None
        self.messages: list[weakref.ref[Message]] = []

    def record_exception(self, messages: Iterable[Message] = ()) -> None:
        self.messages = [weakref.ref(message) for message in messages]
        self.messages += [self.current] if self.current else []
        # Without this filter, a task that never receives again would collect them without limit.
        earlier = [loop for loop in _failed_loops.get() if any(item() for item in loop.messages)]
        _failed_loops.set((*earlier, self))

    def release_messages(self) -> None:
        """Leaves those that have a reference other than the loop's variable and list."""
        batch = self.batch and self.batch()
        for reference in self.messages:
            if (message := reference()) is not None and not message.settled:
                loop_count = (reference is self.current) + (message in (batch or ()))
                # Two references are `message` and the argument.
                if sys.getrefcount(message) - 2 <= loop_count:
                    message.release()


_failed_loops = contextvars.ContextVar[tuple[LoopState, ...]]("pullwire_failed_loops", default=())


def release_abandoned_messages() -> None:
    if loops := _failed_loops.get():
        _failed_loops.set(())
        for loop in loops:
            loop.release_messages()


class _BatchIterator:
    def __init__(self, batch: "MessageBatch") -> None:
        state = self._state = LoopState(batch)
        self._iterator = list.__iter__(batch)
        self._watcher = _native.watch_unwinding(lambda: state.record_exception(batch[:]))

    def __iter__(self) -> Self:
        return self

    def __next__(self) -> Message:
        message = next(self._iterator)
        self._state.current = weakref.ref(message)
        return message


class MessageBatch(list[Message]):
    def __iter__(self) -> Iterator[Message]:
        return _BatchIterator(self)
