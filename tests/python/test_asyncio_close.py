"""The asyncio adapters, when `close` is cancelled or is called on the wrapped endpoint."""

import asyncio
import unittest

import pullwire
from command_case import TIMEOUT
from endpoint_case import EndpointCase


class AsyncioCloseTest(EndpointCase, unittest.IsolatedAsyncioTestCase):
    async def asyncSetUp(self) -> None:
        self.receiver = pullwire.AsyncReceiver(self.open_receiver())
        self.sender = pullwire.AsyncSender(self.open_sender())
        connection = self.sender.connect("agg", [self.address])
        await connection.send(b"x")
        self.delivery = asyncio.create_task(connection.deliver(b"y"))
        self.messages = [await anext(self.receiver), await anext(self.receiver)]

    async def collect_outcomes(self) -> list[str]:
        async with asyncio.timeout(TIMEOUT):
            return [(await self.delivery).outcome, *[c.outcome async for c in self.sender]]

    async def test_a_cancelled_close_still_reports_every_outcome(self) -> None:
        with self.assertRaises(TimeoutError):
            async with asyncio.timeout(0):
                await self.sender.close(None)
        pullwire.consume_all(self.messages)
        self.assertEqual(await self.collect_outcomes(), ["delivered"] * 2)

    async def test_a_cancelled_exit_closes_at_once(self) -> None:
        with self.assertRaises(TimeoutError):
            async with asyncio.timeout(0), self.sender:
                pass
        self.assertRaises(pullwire.Closed, self.sender.sender.poll_completions)
        self.assertEqual(await self.collect_outcomes(), ["unknown"] * 2)

    async def test_iteration_ends_when_the_wrapped_sender_closes(self) -> None:
        await asyncio.to_thread(self.close_endpoint, self.sender.sender)
        self.assertEqual(await self.collect_outcomes(), ["unknown"] * 2)

    async def test_iteration_ends_when_the_wrapped_receiver_closes(self) -> None:
        self.address = "127.0.0.1:0"
        idle_receiver = self.open_receiver()
        asyncio.get_running_loop().call_later(0.05, idle_receiver.close, 0)
        async with asyncio.timeout(TIMEOUT):
            self.assertEqual([m async for m in pullwire.AsyncReceiver(idle_receiver)], [])
