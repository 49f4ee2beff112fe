"""asyncio adapters. Each takes over its endpoint's polling, and belongs to one event loop."""

import asyncio
import collections
import contextlib
import functools
import inspect
import math
import weakref
from collections.abc import Callable, Iterable, Iterator, Sequence
from typing import TYPE_CHECKING, Self

from ._batch import MessageBatch
from ._endpoints import Receiver, Sender, close_on_exit
from ._native import Completion, Connection, Group, Message, PendingFlush, WaitingTags
from ._reports import EventDispatcher
from ._waiting import start_call, wait_before_cancellation
from .types import Closed, Event, EventKind, Header, MessageId, Priority, ReceiverAddress, Timeout

if TYPE_CHECKING:
    from _typeshed import ReadableBuffer

EventHandler = Callable[[Event], None]

# A task that sends in a loop lets the others run at least this often.
_SENDS_PER_YIELD = 64
# Seconds. A flush can also end without a completion, when a blocking `send` withdraws its message.
_FLUSH_POLL_INTERVAL = 0.05


@contextlib.contextmanager
def _label_exception(message_id: MessageId) -> Iterator[None]:
    try:
        yield
    except BaseException as error:
        # `asyncio.timeout` would not recognize a subclass of CancelledError.
        vars(error)["message_id"] = message_id
        raise


class _Adapter:
    """What both adapters share: wake-ups, event delivery and closing."""

    def __init__(self, endpoint: Sender | Receiver, on_event: EventHandler | None) -> None:
        if any(map(inspect.iscoroutinefunction, (on_event, type(on_event).__call__))):
            raise TypeError("on_event must not be async")
        self._endpoint = endpoint
        self._dispatcher = None
        if on_event is not None:
            endpoint._reports.is_acknowledged_by_poll = False
            self._dispatcher = EventDispatcher(
                endpoint._reports, on_event, endpoint._acknowledge_report, endpoint._get_report_key
            )
        self._loop = asyncio.get_running_loop()
        self._waiters: dict[asyncio.Future[None], None] = {}
        self._is_closed = False

    def _notify_waiters(self) -> None:
        # An asyncio.Event would stay set if a signal handler raised before its `clear`.
        for waiter in self._waiters:
            if not waiter.done():
                waiter.set_result(None)

    async def _wait_for_notification(self) -> None:
        waiter = self._loop.create_future()
        self._waiters[waiter] = None
        try:
            await waiter
        finally:
            del self._waiters[waiter]

    def _apply_event(self, event: Event) -> None:
        """Updates the adapter's own state. It may get the latest events again, in their order."""

    def _poll_events(self) -> None:
        # No signal handler runs between the return of the poll and this operator.
        self._endpoint._reports.queued += self._endpoint.poll_events()
        self._dispatch_events()

    def _dispatch_events(self) -> None:
        queued = self._endpoint._reports.queued
        for event in queued:
            self._apply_event(event)
        if self._dispatcher is None:
            queued.clear()
        elif queued:
            self._loop.call_soon(self._dispatcher.call_handlers)

    def _check_open(self) -> None:
        if self._is_closed:
            raise Closed("closed", "the endpoint is closed")

    def _add_readers(self, handle_readable: Callable[[], None]) -> None:
        self._loop.add_reader(self._endpoint.fileno(), handle_readable)
        self._loop.add_reader(self._endpoint._closed_flag.fileno(), self._mark_closed)

    def _remove_readers(self) -> None:
        self._loop.remove_reader(self._endpoint.fileno())
        self._loop.remove_reader(self._endpoint._closed_flag.fileno())

    def _mark_closed(self) -> None:
        self._remove_readers()
        self._is_closed = True
        if self._dispatcher is not None:
            self._dispatcher.is_closed = True
        self._notify_waiters()

    async def _run_close(self, close: Callable[[], None]) -> None:
        try:
            await asyncio.shield(start_call(close))
        finally:
            # After a cancellation the drain continues, and the flag's reader reports its end.
            if self._endpoint._closed_flag.is_set():
                self._mark_closed()

    async def close(self, timeout: float | None) -> None:
        await self._run_close(lambda: self._endpoint.close(timeout))

    async def __aenter__(self) -> Self:
        return self

    async def __aexit__(self, exception_type: type[BaseException] | None, *_: object) -> None:
        try:
            await self._run_close(lambda: close_on_exit(self._endpoint, exception_type is not None))
        except asyncio.CancelledError:
            await self._run_close(lambda: close_on_exit(self._endpoint, is_failing=True))
            raise


class AsyncReceiver(_Adapter):
    """`async for message in receiver` ends when the receiver is closed.

    Put the body of that loop in `with message:`, so that an exception releases the message.
    Events reach `on_event` while a task waits for messages. Cancelling a wait loses no message.
    """

    def __init__(self, receiver: Receiver, on_event: EventHandler | None = None) -> None:
        super().__init__(receiver, on_event)
        self.receiver = receiver

    def _handle_readable(self) -> None:
        # The descriptor is level-triggered, so it is watched only until the next wake-up.
        self._remove_readers()
        self._notify_waiters()

    async def receive_batch(self, max_count: int = 256) -> MessageBatch:
        """Returns at least one message, or raises Closed."""
        # Other tasks run even while messages are always available.
        self.receiver._abandoned.release_replaced_result()
        await asyncio.sleep(0)
        while True:
            self._check_open()
            # One poll serves all tasks until the handler has its events.
            if self.receiver._reports.queued:
                self._dispatch_events()
            else:
                self._poll_events()
            if messages := self.receiver.receive_batch(0, max_count):
                return messages
            self._add_readers(self._handle_readable)
            await self._wait_for_notification()

    def __aiter__(self) -> Self:
        return self

    async def __anext__(self) -> Message:
        self.receiver._abandoned.release_replaced_result()
        try:
            message = (await self.receive_batch(1))[0]
        except Closed:
            raise StopAsyncIteration from None
        self.receiver._abandoned.latest_result = weakref.ref(message)
        return message


class AsyncSender(_Adapter):
    """`async for completion in sender` yields each outcome that no `deliver` call waits for."""

    def __init__(self, sender: Sender, on_event: EventHandler | None = None) -> None:
        super().__init__(sender, on_event)
        self.sender = sender
        # Without a handler, the reports come again at the next start.
        sender._reports.is_acknowledged_by_poll = False
        self._polled_completions: collections.deque[Completion] = collections.deque()
        # Bounded by the send buffers, which count a completion until it is acknowledged.
        self._completions: collections.deque[Completion] = collections.deque()
        self._outcome_futures: dict[MessageId, asyncio.Future[Completion]] = {}
        self._stored_ends: dict[bytes, int] = {}
        self._has_storage_failed = False
        self._add_readers(self._handle_readable)

    def connect(
        self,
        name: str,
        addresses: Sequence[str],
        *,
        standbys: Iterable[ReceiverAddress] = (),
        send_buffer: int | None = None,
        diagnostic: bool = False,
    ) -> "AsyncConnection":
        connection = self.sender.connect(
            name, addresses, standbys=standbys, send_buffer=send_buffer, diagnostic=diagnostic
        )
        return AsyncConnection(self, connection)

    def connect_group(
        self,
        name: str,
        members: Iterable[ReceiverAddress],
        *,
        send_buffer: int | None = None,
        lane_count: int = 0,
    ) -> "AsyncGroup":
        group = self.sender.connect_group(
            name, members, send_buffer=send_buffer, lane_count=lane_count
        )
        return AsyncGroup(self, group)

    async def flush(self, timeout: float | None = None) -> None:
        await self._flush_targets([self.sender], timeout)

    async def cancel(self, message_id: MessageId, timeout: float | None = None) -> None:
        await asyncio.shield(start_call(lambda: self.sender.cancel(message_id, timeout)))

    def _apply_event(self, event: Event) -> None:
        if event.kind is EventKind.STORED:
            self._stored_ends.update((r.stream_id, r.sequences.stop) for r in event.ranges)
        elif event.kind in (EventKind.STORAGE_FAILED, EventKind.STORAGE_RECOVERED):
            self._has_storage_failed = event.kind is EventKind.STORAGE_FAILED

    def _dispatch_completions(self) -> None:
        """A signal handler can raise after any call, so only operators move a completion."""
        polled = self._polled_completions
        polled += self.sender.poll_completions(0)
        while polled:
            completion = polled[0]
            message_id = completion.id
            future = self._outcome_futures.get(message_id)
            if future is None or future.cancelled():
                self._completions += (completion,)
            elif not future.done():
                future.set_result(completion)
            del polled[0]
            self._outcome_futures.pop(message_id, None)

    def _handle_readable(self) -> None:
        try:
            self._poll_events()
            self._dispatch_completions()
            self._notify_waiters()
        except BaseException:
            # The descriptor does not show what this call has taken from the sender.
            self._loop.call_soon(self._handle_readable)
            raise

    def _mark_closed(self) -> None:
        self._handle_readable()
        for future in self._outcome_futures.values():
            if not future.done():
                future.set_exception(Closed("closed", "the message stays pending in the outbox"))
        self._outcome_futures.clear()
        super()._mark_closed()

    async def _wait_for_change(self) -> None:
        self._check_open()
        await self._wait_for_notification()

    async def _flush_targets(
        self, targets: Sequence[Sender | Connection], timeout: float | None
    ) -> None:
        if timeout is not None and not timeout >= 0:
            raise ValueError("timeout must be None or a non-negative number of seconds")
        deadline = math.inf if timeout is None else self._loop.time() + timeout
        for flush in [PendingFlush(target) for target in targets]:
            while not flush.has_finished():
                if (remaining := deadline - self._loop.time()) <= 0:
                    raise Timeout("timeout", "a message still had no outcome")
                timer = self._loop.call_later(
                    min(remaining, _FLUSH_POLL_INTERVAL), self._notify_waiters
                )
                try:
                    await self._wait_for_notification()
                finally:
                    timer.cancel()

    def _is_unstored(self, message_id: MessageId) -> bool:
        stream_id, sequence = message_id
        return self.sender.is_durable and self._stored_ends.get(stream_id, 0) <= sequence

    async def _wait_until_stored(self, message_id: MessageId) -> None:
        while self._is_unstored(message_id):
            await self._wait_for_change()

    async def _store_or_withdraw(self, message_id: MessageId) -> bool:
        """Returns True once the message is stored. Withdraws it if the outbox fails first."""
        while self._is_unstored(message_id) and not self._has_storage_failed:
            await self._wait_for_change()
        if not self._is_unstored(message_id):
            return True
        flush = PendingFlush(self.sender)
        withdraw = functools.partial(flush.withdraw_unstored_message, message_id)
        # The call is short, and only its result tells whether the message will be sent.
        try:
            call = start_call(withdraw)
        except (RuntimeError, MemoryError):
            call = None  # No thread is available.
        while call and not call.done():
            with contextlib.suppress(asyncio.CancelledError):
                await asyncio.wait([call])
        try:
            call.result() if call else withdraw()
        except Timeout:
            return False
        return True

    async def _wait_for_outcome(self, message_id: MessageId) -> Completion:
        future: asyncio.Future[Completion] = self._loop.create_future()
        try:
            self._outcome_futures[message_id] = future
            with _label_exception(message_id):
                return await future
        except BaseException:
            future.cancel()
            if not future.cancelled() and future.exception() is None:
                self._completions.append(future.result())
                self._notify_waiters()
            raise

    def __aiter__(self) -> Self:
        return self

    async def __anext__(self) -> Completion:
        while not self._completions:
            if self._is_closed:
                raise StopAsyncIteration
            await self._wait_for_notification()
        # A signal handler could raise after `popleft`.
        completion = self._completions[0]
        del self._completions[0]
        return completion


class _AsyncTarget:
    """The messages of one priority are accepted in call order, also while its buffer is full."""

    def __init__(self, sender: AsyncSender, target: Connection | Group) -> None:
        self._sender = sender
        self._accept_locks = {priority: asyncio.Lock() for priority in Priority}
        self._call_count = 0
        self._connections = target.get_connections() if isinstance(target, Group) else [target]
        self._waiting_tags = WaitingTags(self._connections[0])
        self._reserved_tag = 0

    @contextlib.contextmanager
    def _reserve_tag(self, tag: int) -> Iterator[None]:
        # An earlier call with a higher tag would hold the lock while it waits for this one.
        if tag <= self._reserved_tag or not self._waiting_tags.reserve_tag(tag):
            yield
            return
        self._reserved_tag = tag
        try:
            yield
        finally:
            self._waiting_tags.release_tag(tag)

    async def _accept_message(
        self, tag: int, priority: Priority | str, try_send: Callable[[], MessageId | None]
    ) -> MessageId:
        with self._reserve_tag(tag):
            async with self._accept_locks[Priority(priority)]:
                self._call_count += 1
                task = asyncio.current_task()
                # A cancellation that the previous send put off precedes this acceptance.
                if self._call_count % _SENDS_PER_YIELD == 0 or (task and task.cancelling()):
                    await asyncio.sleep(0)
                while not (message_id := try_send()):
                    await self._sender._wait_for_change()
                return message_id

    async def _send_message(
        self, tag: int, priority: Priority | str, try_send: Callable[[], MessageId | None]
    ) -> MessageId:
        message_id = await self._accept_message(tag, priority, try_send)
        with _label_exception(message_id):
            if await wait_before_cancellation(
                lambda: self._sender._wait_until_stored(message_id),
                lambda: self._sender._store_or_withdraw(message_id),
            ):
                return message_id
        raise asyncio.CancelledError

    async def _deliver_message(
        self, tag: int, priority: Priority | str, try_send: Callable[[], MessageId | None]
    ) -> Completion:
        message_id = await self._accept_message(tag, priority, try_send)
        return await self._sender._wait_for_outcome(message_id)

    async def flush(self, timeout: float | None = None) -> None:
        await self._sender._flush_targets(self._connections, timeout)


class AsyncConnection(_AsyncTarget):
    """The coroutines of one Connection."""

    def __init__(self, sender: AsyncSender, connection: Connection) -> None:
        super().__init__(sender, connection)
        self.connection = connection

    async def send(
        self,
        payload: "ReadableBuffer",
        *,
        tag: int = 0,
        ordered: bool = True,
        expires_at: float | None = None,
        headers: Sequence[Header] = (),
        priority: Priority | str = Priority.NORMAL,
    ) -> MessageId:
        """Waits for buffer space and, with a durable outbox, for the sync.

        A cancelled call has sent nothing. Once the message is accepted, the call finishes first and
        returns its id; a second cancellation forces a CancelledError that has `message_id`.
        While the outbox fails, a cancellation withdraws the message instead.
        """
        return await self._send_message(
            tag,
            priority,
            lambda: self.connection.try_send(
                payload,
                tag=tag,
                ordered=ordered,
                expires_at=expires_at,
                headers=headers,
                priority=priority,
            ),
        )

    async def deliver(
        self,
        payload: "ReadableBuffer",
        *,
        tag: int = 0,
        ordered: bool = True,
        expires_at: float | None = None,
        headers: Sequence[Header] = (),
        priority: Priority | str = Priority.NORMAL,
    ) -> Completion:
        """Sends, and returns the outcome for the caller to acknowledge.

        Cancelling does not withdraw an accepted message: the CancelledError then has its
        `message_id`, and the sender's iterator yields its outcome.
        """
        return await self._deliver_message(
            tag,
            priority,
            lambda: self.connection.try_send(
                payload,
                tag=tag,
                ordered=ordered,
                expires_at=expires_at,
                headers=headers,
                priority=priority,
            ),
        )


class AsyncGroup(_AsyncTarget):
    """As AsyncConnection, for a Group."""

    def __init__(self, sender: AsyncSender, group: Group) -> None:
        super().__init__(sender, group)
        self.group = group

    async def send(
        self,
        payload: "ReadableBuffer",
        *,
        tag: int = 0,
        ordered: bool = True,
        expires_at: float | None = None,
        headers: Sequence[Header] = (),
        priority: Priority | str = Priority.NORMAL,
        key: int | None = None,
    ) -> MessageId:
        return await self._send_message(
            tag,
            priority,
            lambda: self.group.try_send(
                payload,
                tag=tag,
                ordered=ordered,
                expires_at=expires_at,
                headers=headers,
                priority=priority,
                key=key,
            ),
        )

    async def deliver(
        self,
        payload: "ReadableBuffer",
        *,
        tag: int = 0,
        ordered: bool = True,
        expires_at: float | None = None,
        headers: Sequence[Header] = (),
        priority: Priority | str = Priority.NORMAL,
        key: int | None = None,
    ) -> Completion:
        return await self._deliver_message(
            tag,
            priority,
            lambda: self.group.try_send(
                payload,
                tag=tag,
                ordered=ordered,
                expires_at=expires_at,
                headers=headers,
                priority=priority,
                key=key,
            ),
        )
