"""An AsyncSender keeps its promises after a signal, without threads, and during a close."""

import asyncio
import sys
import unittest
import unittest.mock

import pullwire
from command_case import TIMEOUT
from endpoint_case import EndpointCase
from pullwire import EventKind

TAGS = [1, 2, 3]


class Interrupt(BaseException):
    pass


class AsyncioFaultTest(EndpointCase, unittest.IsolatedAsyncioTestCase):
    async def collect_tags_after_interrupt(self, call_count):
        """Raises, as a signal handler would, after `call_count` calls of the adapter's reader.
        Returns None if the reader makes fewer calls."""
        sender = pullwire.AsyncSender(self.open_sender())
        connection = sender.connect("agg", [self.address])
        for tag in TAGS:
            await connection.send(b"x", tag=tag)
        self.close_endpoint(sender.sender)

        def raise_interrupt(frame, event, argument):
            nonlocal call_count
            if event in ("call", "c_return") and (call_count := call_count - 1) < 0:
                raise Interrupt

        try:
            sys.setprofile(raise_interrupt)
            sender._handle_readable()
            sys.setprofile(None)
            return None
        except Interrupt:
            return [completion.tag async for completion in sender]

    async def test_interrupt_at_any_call_loses_no_outcome(self):
        call_count = 0
        while (tags := await self.collect_tags_after_interrupt(call_count)) is not None:
            self.assertEqual(tags, TAGS, f"after {call_count} calls")
            call_count += 1
        self.assertGreater(call_count, len(TAGS))

    async def test_cancelled_send_needs_no_thread(self):
        endpoint = self.open_sender(outbox=self.directory / "outbox")
        sender = pullwire.AsyncSender(endpoint)
        connection = sender.connect("agg", [self.address])
        # The adapter takes the disk for failed, and asks the library, which has stored the message.
        sender._has_storage_failed = True
        with (
            unittest.mock.patch.object(endpoint, "poll_events", list),
            unittest.mock.patch("threading.Thread.start", side_effect=RuntimeError),
        ):
            sending = asyncio.create_task(connection.send(b"x"))
            await asyncio.sleep(0)
            # This returns once the earlier message is stored too.
            connection.connection.send(b"y")
            sending.cancel()
            self.assertIsInstance(await sending, pullwire.MessageId)

    async def test_close_refuses_a_send_that_waits_for_space(self):
        self.open_receiver()
        is_connected = asyncio.Event()
        sender = pullwire.AsyncSender(
            self.open_sender(max_message_size=1024),
            lambda event: is_connected.set() if event.kind is EventKind.CONNECTED else None,
        )
        connection = sender.connect("agg", [self.address], send_buffer=1024)
        await connection.send(bytes(1024))
        await asyncio.wait_for(is_connected.wait(), TIMEOUT)
        sending = asyncio.create_task(connection.send(bytes(1024)))
        await asyncio.sleep(0)
        closing = asyncio.create_task(sender.close(None))
        with self.assertRaises(pullwire.Closed):
            await asyncio.wait_for(sending, TIMEOUT)
        self.close_endpoint(sender.sender)
        with self.assertRaises(pullwire.Timeout):
            await closing
