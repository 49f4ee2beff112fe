"""Keeps the result of a native call when a signal handler raises.

Python runs a handler after any native call, and its exception replaces the call's result. It runs
none when one Python function returns to another. So the native calls here append their results to
a list, and no call comes between the end of `try` and `return`.
"""

from collections.abc import Callable
from typing import TypeVar

from . import _native

Item = TypeVar("Item")
Result = TypeVar("Result")


class UnreturnedItems:
    """What an interrupted poll had taken from its endpoint. `flag` is set while there is any."""

    def __init__(self) -> None:
        self.completions: list[_native.Completion] = []
        self.events: list[_native.RawEvent] = []
        self.flag = _native.PollableFlag()

    def _update_flag(self) -> None:
        self.flag.set_value(self.completions != [] or self.events != [])

    def poll_items(
        self,
        unreturned: list[Item],
        append_items: Callable[[list[Item]], None],
        convert_items: Callable[[list[Item]], Result],
    ) -> Result:
        """Takes `unreturned`, which is `completions` or `events`; if it is empty, new items."""
        items: list[Item] = []
        try:
            if unreturned:
                items += unreturned
                del unreturned[:]
                self._update_flag()
            else:
                append_items(items)
            return convert_items(items)
        except BaseException:
            unreturned[:0] = items
            self._update_flag()
            raise
