"""Finds the value that the result of a running call will replace.

In `message = receiver.receive()`, the previous message loses its last reference only after the
call has taken its successor. See journal/python-failed-loops.md.
"""

import dis
import functools
import inspect
from types import CodeType, FrameType

# The instructions that can lie between a call or an `await` and the assignment of its result.
_SKIPPED_OPERATIONS = ("COPY", "END_SEND", "EXTENDED_ARG", "NOP")
_STORE_OPERATIONS = ("STORE_FAST", "STORE_DEREF", "STORE_NAME", "STORE_GLOBAL")


@functools.lru_cache(maxsize=256)
def _find_store(code: CodeType, offset: int) -> tuple[str, bool] | None:
    """Returns the variable that gets the result at `offset`, and whether it is a global one."""
    instructions = list(dis.get_instructions(code))
    current = [instruction for instruction in instructions if instruction.offset <= offset][-1]
    next_offset = current.argval if current.opname == "SEND" else current.offset + 1
    for instruction in instructions:
        if instruction.offset >= next_offset and instruction.opname not in _SKIPPED_OPERATIONS:
            if not instruction.opname.startswith(_STORE_OPERATIONS):
                return None
            # A fused instruction has two names, and stores into the first.
            names = instruction.argval
            name = names[0] if isinstance(names, tuple) else names
            return name, instruction.opname == "STORE_GLOBAL"
    return None


def will_replace_value(frame: FrameType | None, value: object) -> bool:
    """Whether `frame` assigns the result of its running call to a variable that has `value`."""
    if frame is None or (store := _find_store(frame.f_code, frame.f_lasti)) is None:
        return False
    name, is_global = store
    variables = frame.f_globals if is_global else frame.f_locals
    is_replaced = variables.get(name) is value
    # Before Python 3.13, a function's `f_locals` is a copy that would keep its messages alive.
    if not is_global and type(variables) is dict and frame.f_code.co_flags & inspect.CO_OPTIMIZED:
        variables.clear()
    return is_replaced
