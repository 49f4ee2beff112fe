"""Releases the messages of a failed loop, which its variables would otherwise keep.

Later messages would overtake them. See journal/python-failed-loops.md.
"""

import threading
import weakref
from collections.abc import Iterable, Iterator
from typing import Self

from . import _native


class AbandonedMessages(threading.local):
    """One receiver's messages whose loop an exception has left, separately for each thread."""

    def __init__(self) -> None:
        self.references: list[weakref.ref[_native.Message]] = []

    def release_messages(self) -> None:
        if self.references:
            _native.release_unsettled([reference() for reference in self.references])
            self.references.clear()


class MessageBatch(list[_native.Message]):
    """The result of `receive_batch`. Leaving a `with` block releases its unsettled messages.

    If an exception leaves a `for` statement over it, the thread's next `receive`, `receive_batch`
    or `close` releases them, except for earlier ones that the loop has stored elsewhere.
    """

    def __init__(self, messages: Iterable[_native.Message], abandoned: AbandonedMessages) -> None:
        super().__init__(messages)
        self._abandoned = abandoned

    def __iter__(self) -> Iterator[_native.Message]:
        references = self._abandoned.references
        # A thread that only processes batches never calls `release_messages`.
        references[:] = [reference for reference in references if reference() is not None]
        return _native.iterate_batch(self, references)

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        _native.release_unsettled(self)
