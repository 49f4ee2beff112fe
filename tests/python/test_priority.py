"""The `priority` of `send`."""

import asyncio
import unittest

import pullwire
from command_case import TIMEOUT
from endpoint_case import EndpointCase
from pullwire import Priority


class PriorityTest(EndpointCase, unittest.IsolatedAsyncioTestCase):
    def test_both_ends_see_the_class(self) -> None:
        receiver = self.open_receiver()
        sender = self.open_sender()
        connection = sender.connect("agg", [self.address])
        for priority in Priority:
            connection.send(b"x", priority=priority)
            message = self.receive_message(receiver)
            self.assertIs(message.priority, priority)
            message.consume()
            (completion,) = self.take_completions(sender)
            self.assertIs(completion.priority, priority)
        with self.assertRaisesRegex(ValueError, "priority is 'low'"):
            connection.try_send(b"x", priority="low")

    async def test_urgent_send_passes_a_send_that_waits_for_space(self) -> None:
        receiver = self.open_receiver()
        sender = pullwire.AsyncSender(self.open_sender(max_message_size=1000))
        connection = sender.connect("agg", [self.address], send_buffer=1000)
        await connection.send(bytes(1000))
        blocked = asyncio.create_task(connection.send(bytes(1000)))
        await asyncio.sleep(0)
        await asyncio.wait_for(connection.send(b"x", priority="high"), TIMEOUT)
        self.assertFalse(blocked.done())
        blocked.cancel()
        for _ in range(2):
            self.receive_message(receiver).consume()
        await sender.close(TIMEOUT)
