"""Waits for asyncio that stay correct when their task is cancelled."""

import asyncio
import contextlib
from collections.abc import Awaitable, Callable

from ._endpoints import start_daemon_thread


def start_call(call: Callable[[], None]) -> "asyncio.Future[None]":
    """Runs `call` on a daemon thread, which holds up neither an executor nor the loop's end."""
    loop = asyncio.get_running_loop()
    future: asyncio.Future[None] = loop.create_future()

    def finish_call(error: Exception | None) -> None:
        if error is None:
            future.set_result(None)
        else:
            future.set_exception(error)
            future.exception()  # Its waiters may all be gone, which needs no log record.

    def run_call() -> None:
        error = None
        try:
            call()
        except Exception as exception:
            error = exception
        with contextlib.suppress(RuntimeError):  # The loop is closed.
            loop.call_soon_threadsafe(finish_call, error)

    start_daemon_thread("pullwire-wait", run_call)
    return future


async def wait_before_cancellation(
    wait: Callable[[], Awaitable[None]], finish: Callable[[], Awaitable[bool]]
) -> bool:
    """Awaits `wait()` or, once the task is cancelled, `finish()`; a second cancellation ends that.

    If `finish` returns False, so does this, and the caller must raise CancelledError. Otherwise the
    cancellation applies where the task next waits, unless the task has ended by then or has left
    the `asyncio.timeout` block that caused it.
    """
    task = asyncio.current_task()
    assert task is not None
    handled_count = task.cancelling()

    def repeat_cancellation(task: "asyncio.Task[object]") -> None:
        # Several requests may share one CancelledError, and a timeout withdraws only its own.
        if not task.done() and task.cancelling() > handled_count:
            task.uncancel()
            task.cancel()

    try:
        await wait()
    except asyncio.CancelledError:
        try:
            if not await finish():
                return False
        except Exception:
            task.get_loop().call_soon(repeat_cancellation, task)
            raise
        task.get_loop().call_soon(repeat_cancellation, task)
    return True
