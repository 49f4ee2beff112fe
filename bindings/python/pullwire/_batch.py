"""Releases the messages of a failed loop, which its variables would otherwise keep.

Later messages would overtake them. See journal/python-failed-loops.md.
"""

import contextvars
import inspect
import sys
import threading
import weakref
from collections.abc import Callable
from types import FrameType
from typing import TYPE_CHECKING, Self

from . import _native

# Maps the token of at most one batch to its abandoned messages. A child task shares its parent's.
Scope = dict[object, list[weakref.ref[_native.Message]]]


class MessageBatch(list[_native.Message]):
    """The result of `receive_batch`. Leaving a `with` block releases its unsettled messages.

    If an exception leaves a `for` statement over the latest batch of a thread or task, its next
    `receive` or `receive_batch` releases them. It keeps earlier ones that the loop has stored
    elsewhere, and any that is an argument of a running call on another thread.
    """

    _abandoned: "AbandonedMessages | None" = None
    _token: object = None

    if TYPE_CHECKING:

        def __enter__(self) -> Self:
            ...

        def __exit__(self, *_: object) -> None:
            ...


# A signal handler could raise at the start of a Python method, whose frame would keep the batch.
_native.add_batch_methods(MessageBatch)


def _list_argument_ids(frame: FrameType) -> list[int]:
    code = frame.f_code
    names = code.co_varnames[: code.co_argcount + code.co_kwonlyargcount]
    if not names or not code.co_flags & inspect.CO_OPTIMIZED:
        return []
    variables = frame.f_locals
    argument_ids = [id(variables.get(name)) for name in names]
    # Before Python 3.13 the frame keeps this copy, which would keep its messages from being
    # released. A debugger writes the copy back to the frame.
    if isinstance(variables, dict) and frame.f_trace is None:
        variables.clear()
    return argument_ids


def _find_worker_argument_ids() -> set[int]:
    """Returns the `id` of each named argument of the running calls of all other threads."""
    frames = sys._current_frames()
    del frames[threading.get_ident()]
    argument_ids: set[int] = set()
    frame: FrameType | None
    for frame in frames.values():
        while frame is not None:
            argument_ids.update(_list_argument_ids(frame))
            frame = frame.f_back
    return argument_ids


class AbandonedMessages:
    """One receiver's messages whose loop an exception has left, for each thread and each task."""

    def __init__(self) -> None:
        self.scope: contextvars.ContextVar[Scope] = contextvars.ContextVar("pullwire_batch")
        # Identifies the batch of the receiver's latest hand-over, if that was a batch.
        self.latest_token: object = None

    def release_messages(self) -> None:
        if scope := self.scope.get(None):
            for references in filter(None, list(scope.values())):
                # A worker may be committing its message, which a release would repeat.
                worker_ids = _find_worker_argument_ids() - {id(None)}
                messages = [reference() for reference in references]
                _native.release_unsettled([m for m in messages if id(m) not in worker_ids])
            scope.clear()

    def receive_batch(self, receive: Callable[[], list[_native.Message]]) -> MessageBatch:
        self.release_messages()
        batch = MessageBatch()
        try:
            batch += receive()
            if batch:
                batch._abandoned = self
                batch._token = self.latest_token = object()
                self.scope.set({batch._token: []})
        except BaseException:
            _native.release_unsettled(batch)
            raise
        return batch
