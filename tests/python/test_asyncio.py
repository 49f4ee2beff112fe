"""The asyncio interface."""

import asyncio
import threading
import unittest
import unittest.mock
from typing import Any

import pullwire
from command_case import TIMEOUT
from endpoint_case import EndpointCase


class AsyncioTest(EndpointCase, unittest.IsolatedAsyncioTestCase):
    async def asyncSetUp(self) -> None:
        self.events: list[pullwire.Event] = []
        self.receiver = pullwire.AsyncReceiver(self.open_receiver(), self.events.append)

    async def consume_tags(self) -> list[int]:
        tags = []
        async for message in self.receiver:
            tags.append(message.tag)
            message.consume()
        return tags

    async def test_concurrent_sends_keep_their_order_under_back_pressure(self) -> None:
        consumer = asyncio.create_task(self.consume_tags())
        async with pullwire.AsyncSender(self.open_sender(max_message_size=50_000)) as sender:
            connection = sender.connect("agg", [self.address], send_buffer=50_000)

            async def deliver_message(tag: int) -> tuple[int, str]:
                completion = await connection.deliver(bytes(tag * 499), tag=tag)
                completion.acknowledge()
                return completion.tag, completion.outcome

            outcomes = await asyncio.gather(*map(deliver_message, range(100)))
        self.assertEqual(outcomes, [(tag, "delivered") for tag in range(100)])
        await self.receiver.close(None)
        self.assertEqual(await consumer, list(range(100)))
        self.assertEqual(self.events[0].kind, pullwire.EventKind.CONNECTED)

    async def test_send_returns_once_the_outbox_has_the_message(self) -> None:
        sender = pullwire.AsyncSender(self.open_sender(outbox=self.directory / "out"))
        connection = sender.connect("agg", [self.address])
        for count in (1, 2, 3):
            await connection.send(b"x")
            self.assertIn(f"{count} pending", self.run_command("inspect", "out").stdout)
        waiter = asyncio.create_task(connection.deliver(b"x"))
        await asyncio.sleep(0)
        with self.assertRaises(pullwire.Timeout):
            await sender.close(0)
        with self.assertRaises(pullwire.Closed):
            await waiter

    async def test_sending_in_a_loop_lets_other_tasks_run(self) -> None:
        connection = pullwire.AsyncSender(self.open_sender()).connect("agg", [self.address])
        other_task = asyncio.create_task(asyncio.sleep(0))
        for _ in range(200):
            await connection.send(b"x")
        self.assertTrue(other_task.done())

    async def test_cancellation_loses_no_message_and_no_outcome(self) -> None:
        with self.assertRaises(TimeoutError):
            await asyncio.wait_for(self.receiver.receive_batch(), 0.01)
        sender = pullwire.AsyncSender(self.open_sender())
        waiter = asyncio.create_task(sender.connect("agg", [self.address]).deliver(b"x", tag=8))
        [message] = await self.receiver.receive_batch()
        waiter.cancel()
        self.assertFalse(message.redelivered)
        message.consume()
        await sender.close(None)
        self.assertEqual([(c.tag, c.outcome) async for c in sender], [(8, "delivered")])

    async def test_a_send_that_is_cancelled_after_acceptance_returns_its_id(self) -> None:
        sender = pullwire.AsyncSender(self.open_sender(outbox=self.directory / "out"))
        connection = sender.connect("agg", [self.address])
        task = asyncio.create_task(connection.send(b"x"))
        await asyncio.sleep(0)
        task.cancel()
        self.assertEqual((await task).sequence, 0)
        async with asyncio.timeout(0):
            self.assertEqual((await connection.send(b"x")).sequence, 1)
        await asyncio.sleep(0.01)

    async def test_a_timeout_withdraws_a_send_that_waits_for_a_failed_outbox(self) -> None:
        outbox = self.directory / "out"
        sender = pullwire.AsyncSender(self.open_sender(outbox=outbox))
        connection = sender.connect("agg", [self.address])
        moved_outbox = outbox.rename(self.directory / "moved")

        async def send_with_timeout() -> None:
            async with asyncio.timeout(0):
                await connection.send(b"x", tag=1)

        task = asyncio.create_task(send_with_timeout())
        await asyncio.wait([task], timeout=TIMEOUT)
        self.assertIsInstance(task.exception(), TimeoutError)
        moved_outbox.rename(outbox)
        await connection.send(b"x", tag=2)
        self.assertEqual((await anext(self.receiver)).tag, 2)

    async def test_a_cancelled_loop_of_sends_ends_and_knows_every_id(self) -> None:
        sender = pullwire.AsyncSender(self.open_sender(outbox=self.directory / "out"))
        connection = sender.connect("agg", [self.address])
        message_ids = []
        with self.assertRaises(TimeoutError):
            async with asyncio.timeout(0.02):
                while True:
                    message_ids.append(await connection.send(b"x"))
        statistics = sender.sender.get_statistics().connections[0]
        self.assertEqual(statistics.pending_messages, len(message_ids))

    async def test_a_cancelled_deliver_names_its_message(self) -> None:
        connection = pullwire.AsyncSender(self.open_sender()).connect("agg", [self.address])
        with self.assertRaises(TimeoutError) as context:
            await asyncio.wait_for(connection.deliver(b"x"), 0.01)
        [message] = await self.receiver.receive_batch()
        self.assertEqual(vars(context.exception.__cause__)["message_id"], message.id)

    async def test_cancelled_flushes_keep_at_most_one_thread(self) -> None:
        sender = pullwire.AsyncSender(self.open_sender())
        connection = sender.connect("agg", [self.address])
        await connection.send(b"x")
        threads = set(threading.enumerate())
        for _ in range(40):
            with self.assertRaises(TimeoutError):
                await asyncio.wait_for(sender.flush(), 0.001)
        self.assertLessEqual(len(set(threading.enumerate()) - threads), 1)
        # A later flush also waits for later messages.
        await connection.send(b"y")
        flush = asyncio.create_task(sender.flush())
        (await anext(self.receiver)).consume()
        with self.assertRaises(pullwire.Timeout):
            await sender.flush(0.05)
        self.assertFalse(flush.done())
        (await anext(self.receiver)).consume()
        await flush

    async def test_an_async_event_handler_is_refused(self) -> None:
        handler: Any = asyncio.Queue[pullwire.Event]().put
        self.assertRaises(TypeError, pullwire.AsyncSender, self.open_sender(), handler)
        self.assertRaises(TypeError, pullwire.AsyncReceiver, self.receiver.receiver, handler)

    async def test_a_coroutine_that_an_event_handler_returns_is_run(self) -> None:
        events = asyncio.Queue[pullwire.Event]()

        def handle_event(event: pullwire.Event) -> Any:
            return events.put(event)

        pullwire.AsyncSender(self.open_sender(), handle_event).connect("agg", [self.address])
        self.assertEqual((await asyncio.wait_for(events.get(), TIMEOUT)).peer_name, "agg")

    async def test_no_task_polls_events_before_the_handler_has_the_previous_ones(self) -> None:
        receiver, polled_events = self.receiver.receiver, []
        poll_events = receiver.poll_events

        def poll_checked_events() -> list[pullwire.Event]:
            self.assertEqual(self.events, polled_events)
            polled_events.extend(events := poll_events())
            return events

        connection = self.open_sender().connect("agg", [self.address])
        for _ in range(2):
            connection.send(b"x")
        with unittest.mock.patch.object(receiver, "poll_events", poll_checked_events):
            batches = await asyncio.gather(*(self.receiver.receive_batch(1) for _ in range(2)))
        for [message] in batches:
            message.consume()
        self.assertTrue(polled_events)

    async def test_a_cancellation_survives_a_simultaneous_timeout_of_a_send(self) -> None:
        sender = pullwire.AsyncSender(self.open_sender(outbox=self.directory / "out"))
        connection = sender.connect("agg", [self.address])

        async def send_message() -> None:
            asyncio.get_running_loop().call_soon(task.cancel)
            async with asyncio.timeout(0):
                await connection.send(b"x")
            await asyncio.sleep(0)

        task: asyncio.Task[None] = asyncio.create_task(send_message())
        await asyncio.wait([task])
        self.assertTrue(task.cancelled())

    async def test_overlapping_flushes_ignore_later_messages(self) -> None:
        sender = pullwire.AsyncSender(self.open_sender())
        connection = sender.connect("agg", [self.address])
        await connection.send(b"earlier")
        flushes = asyncio.gather(
            *(flush(TIMEOUT) for flush in [sender.flush, connection.flush] * 2)
        )
        await asyncio.sleep(0)
        await connection.send(b"later")
        (await anext(self.receiver)).consume()
        await flushes
