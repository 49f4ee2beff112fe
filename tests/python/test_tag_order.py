"""A waiting send keeps higher tags out of a directory outbox."""

import asyncio
import threading
import time
import unittest

import pullwire
from command_case import TIMEOUT, wait_until
from endpoint_case import EndpointCase

PAYLOAD = bytes(1 << 16)


class TagOrderTest(EndpointCase, unittest.IsolatedAsyncioTestCase):
    def open_small_sender(self):
        return self.open_sender(
            outbox=self.directory / "outbox", outbox_max_size=1 << 20, max_message_size=len(PAYLOAD)
        )

    def fill_outbox(self, connection):
        """Returns the first tag that finds no room."""
        tag = 1
        while connection.try_send(PAYLOAD, tag=tag):
            tag += 1
        return tag

    def test_blocking_send_keeps_its_position_between_its_checks_for_signals(self):
        sender = self.open_small_sender()
        connection = sender.connect("agg", [self.address])
        tag = self.fill_outbox(connection)
        thread = threading.Thread(
            target=self.assertRaises,
            args=(pullwire.Closed, connection.send, PAYLOAD),
            kwargs={"tag": tag},
        )
        thread.start()

        def is_blocked():
            try:
                return connection.try_send(PAYLOAD + b"x", tag=tag + 1) is None
            except pullwire.Error as error:
                self.assertEqual(error.code, "message_too_large")
                return False

        wait_until(is_blocked)
        deadline = time.monotonic() + 0.3
        while time.monotonic() < deadline:
            self.assertIsNone(connection.try_send(b"urgent", tag=tag + 1, priority="high"))
        self.close_endpoint(sender)
        thread.join()

    async def test_urgent_task_waits_for_the_tasks_with_lower_tags(self):
        sender = pullwire.AsyncSender(self.open_small_sender())
        connection = sender.connect("agg", [self.address])
        tag = self.fill_outbox(connection.connection)
        first, second = (
            asyncio.create_task(connection.send(PAYLOAD, tag=tag + offset)) for offset in (0, 1)
        )
        urgent = asyncio.create_task(connection.send(b"urgent", tag=tag + 2, priority="high"))
        await asyncio.sleep(0)
        for task in (first, second):
            self.assertIsNone(connection.connection.try_send(b"", tag=tag + 2, priority="high"))
            task.cancel()
            await asyncio.wait([task])
        await asyncio.wait_for(urgent, TIMEOUT)
