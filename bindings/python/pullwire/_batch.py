"""Releases the messages of a failed loop, which its variables would otherwise keep.

Later messages would overtake them. See journal/python-failed-loops.md.
"""

import contextvars
import sys
import weakref
from collections.abc import Callable
from typing import TYPE_CHECKING, Self

from . import _native
from ._assignment import will_replace_value

# Maps the token of at most one batch to its abandoned messages. A child task shares its parent's.
Scope = dict[object, list[weakref.ref[_native.Message]]]


class MessageBatch(list[_native.Message]):
    """The result of `receive_batch`. Leaving a `with` block releases its unsettled messages.

    If an exception leaves a `for` statement over the latest batch of a thread or task, its next
    `receive` or `receive_batch` releases them. It keeps earlier ones that the loop has stored
    elsewhere.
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


class AbandonedMessages:
    """One receiver's messages whose loop an exception has left, for each thread and each task."""

    def __init__(self) -> None:
        self.scope: contextvars.ContextVar[Scope] = contextvars.ContextVar("pullwire_batch")
        # Identifies the batch of the receiver's latest hand-over, if that was a batch.
        self.latest_token: object = None
        # The result of the latest receive.
        self.latest_result: weakref.ref[_native.Message] | weakref.ref[MessageBatch] | None = None

    def release_replaced_result(self) -> None:
        """Releases the latest result if an assignment in the caller's caller will drop it."""
        result = self.latest_result() if self.latest_result else None
        if not result or (result[-1] if isinstance(result, list) else result).settled:
            return
        # `result` and the argument of `getrefcount` are the other two references.
        if sys.getrefcount(result) == 3 and will_replace_value(sys._getframe(1).f_back, result):
            if isinstance(result, list):
                indexes = range(len(result))
                _native.release_unsettled(
                    [result[index] for index in indexes if sys.getrefcount(result[index]) == 2]
                )
            else:
                _native.release_unsettled([result])

    def release_messages(self) -> None:
        if scope := self.scope.get(None):
            for references in filter(None, list(scope.values())):
                _native.release_unsettled([reference() for reference in references])
            scope.clear()

    def receive_batch(self, receive: Callable[[], list[_native.Message]]) -> MessageBatch:
        self.release_messages()
        batch = MessageBatch()
        try:
            batch += receive()
            if batch:
                batch._abandoned = self
                self.latest_result = weakref.ref(batch)
                batch._token = self.latest_token = object()
                self.scope.set({batch._token: []})
        except BaseException:
            _native.release_unsettled(batch)
            raise
        return batch
