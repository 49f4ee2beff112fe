"""Receiving again after an exception has ended a loop over messages."""

import asyncio
import contextlib
import unittest

import pullwire
from command_case import TIMEOUT, wait_until
from endpoint_case import EndpointCase


class FailedLoopTest(EndpointCase, unittest.IsolatedAsyncioTestCase):
    def setUp(self) -> None:
        super().setUp()
        self.receiver = self.open_receiver()
        self.connection = self.open_sender().connect("agg", [self.address])
        for tag in range(1, 4):
            self.connection.send(b"x", tag=tag)
        self.attempts: list[int] = []

    def commit_message(self, message: pullwire.Message) -> None:
        self.attempts.append(message.tag)
        if len(self.attempts) == 1:
            raise OSError("the first commit fails")
        message.consume()

    def receive_batch(self, max_count: int = 3) -> list[pullwire.Message]:
        return wait_until(lambda: self.receiver.receive_batch(0.05, max_count))

    def test_the_failed_message_comes_again_first(self) -> None:
        while len(self.attempts) < 4:
            with contextlib.suppress(OSError):
                for message in self.receive_batch():
                    self.commit_message(message)
        self.assertEqual(self.attempts, [1, 1, 2, 3])

    def test_a_batch_in_a_variable_comes_again(self) -> None:
        while len(self.attempts) < 4:
            messages = self.receive_batch()
            with contextlib.suppress(OSError):
                for message in messages:
                    self.commit_message(message)
        self.assertEqual(self.attempts, [1, 1, 2, 3])

    async def test_the_failed_message_of_async_for_comes_again_first(self) -> None:
        messages = pullwire.AsyncReceiver(self.receiver)
        async with asyncio.timeout(TIMEOUT):
            while len(self.attempts) < 4:
                with contextlib.suppress(OSError):
                    async for message in messages:
                        self.commit_message(message)
                        break
        self.assertEqual(self.attempts, [1, 1, 2, 3])

    def test_a_message_that_the_handler_keeps_stays_held(self) -> None:
        kept = []
        try:
            for message in self.receive_batch(1):
                self.commit_message(message)
        except OSError:
            kept.append(message)
        self.assertEqual(self.receive_message(self.receiver).tag, 2)
        self.assertFalse(kept[0].settled)

    def test_a_message_stays_held_after_a_loop_without_an_error(self) -> None:
        messages = self.receive_batch(1)
        self.assertTrue(any(message.tag == 1 for message in messages))
        for message in messages:
            break
        self.assertEqual(self.receive_message(self.receiver).tag, 2)
        self.assertFalse(message.settled)
