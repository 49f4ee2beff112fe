"""Waits for asyncio that stay correct when their task is cancelled."""

import asyncio
import contextlib
from collections.abc import Awaitable, Callable

from ._endpoints import start_daemon_thread

from .types import Timeout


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


class SharedFlush:
    """Serves any number of waiting and cancelled `flush` calls with one thread."""

    def __init__(self, flush: Callable[[float | None], None]) -> None:
        self._flush = flush
        self._running: asyncio.Future[None] | None = None

    async def wait_for_outcomes(self, timeout: float | None) -> None:
        if timeout is not None and not timeout > 0:
            self._flush(timeout)
            return
        try:
            async with asyncio.timeout(timeout):
                if self._running is not None and not self._running.done():
                    # It does not cover the messages that were accepted after its start.
                    await asyncio.wait([self._running])
                if self._running is None or self._running.done():
                    self._running = start_call(lambda: self._flush(None))
                await asyncio.shield(self._running)
        except TimeoutError:
            raise Timeout("timeout", "a message still had no outcome") from None


async def wait_before_cancellation(wait: Callable[[], Awaitable[None]]) -> None:
    """Completes `wait()` although the task is cancelled; only a second cancellation interrupts it.

    The cancellation then applies where the task next waits, unless the task has ended by then or
    has left the `asyncio.timeout` block that caused it.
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
            await wait()
        except Exception:
            task.get_loop().call_soon(repeat_cancellation, task)
            raise
        task.get_loop().call_soon(repeat_cancellation, task)
