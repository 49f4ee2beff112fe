"""Keeps the result of a native call when a signal handler raises.

Python runs a handler after any native call, and its exception replaces the call's result. It runs
none when one Python function returns to another. So the native calls here append their results to
a list, and no call comes between the end of `try` and `return`.
"""

from collections.abc import Callable
from typing import Any, TypeVar

from . import _native
from .types import MessageId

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
        """Takes `unreturned`, which is `completions` or `events`, followed by new items."""
        items: list[Item] = []
        try:
            if unreturned:
                items += unreturned
                del unreturned[:]
                self._update_flag()
            append_items(items)
            return convert_items(items)
        except BaseException:
            unreturned[:0] = items
            self._update_flag()
            raise


def _wrap_send_method(target_type: type, name: str) -> None:
    """Hides the native method's first parameter, the list for an accepted message's id."""
    native_method = getattr(target_type, name)

    def send(self: object, payload: object, **options: object) -> object:
        """An exception that is raised after the message was accepted has its `message_id`."""
        accepted: list[Any] = []
        try:
            return native_method(self, accepted, payload, **options)
        except BaseException as error:
            if accepted:
                vars(error)["message_id"] = MessageId(*accepted)
            raise

    setattr(target_type, name, send)


for _target_type in (_native.Connection, _native.Group):
    _wrap_send_method(_target_type, "send")
    _wrap_send_method(_target_type, "try_send")
