"""The order of commits when the application catches an exception and goes on receiving."""

import asyncio
import contextlib
import threading

import pullwire
from command_case import TIMEOUT, wait_until
from endpoint_case import EndpointCase
from pullwire import Outcome

TAGS = [1, 2, 3, 4, 5]


class FailedLoopTest(EndpointCase):
    def setUp(self) -> None:
        super().setUp()
        self.receiver, self.sender = self.open_receiver(), self.open_sender()
        self.committed_tags: list[int] = []
        self.has_failed = False
        connection = self.sender.connect("agg", [self.address])
        connection.send(b"x", tag=TAGS[0])
        message_size = wait_until(self.get_unconsumed_bytes)
        for tag in TAGS[1:]:
            connection.send(b"x", tag=tag)
        wait_until(lambda: self.get_unconsumed_bytes() == len(TAGS) * message_size)

    def get_unconsumed_bytes(self) -> int:
        return self.receiver.get_statistics().unconsumed_bytes

    def receive_batch(self) -> pullwire.MessageBatch:
        """Leaves later messages at the receiver, which could overtake those of the batch."""
        return self.receiver.receive_batch(TIMEOUT, 3)

    def read_tag(self, message: pullwire.Message) -> int:
        """Fails the first time that it gets tag 2."""
        if message.tag == 2 and not self.has_failed:
            self.has_failed = True
            raise OSError("injected")
        return message.tag

    def commit_message(self, message: pullwire.Message) -> None:
        self.committed_tags.append(self.read_tag(message))
        message.consume()

    def is_running(self) -> bool:
        return len(self.committed_tags) < len(TAGS)

    def check_order(self) -> None:
        self.assertTrue(self.has_failed)
        self.assertEqual(self.committed_tags, TAGS)

    def test_loop_over_a_batch(self) -> None:
        while self.is_running():
            with contextlib.suppress(OSError):
                for message in self.receive_batch():
                    self.commit_message(message)
        self.check_order()

    def test_loop_over_an_enumerated_batch_before_a_single_receive(self) -> None:
        batch = self.receive_batch()
        with self.assertRaises(OSError):
            for _, message in enumerate(batch):
                self.commit_message(message)
        while self.is_running():
            self.commit_message(self.receive_message(self.receiver))
        self.check_order()

    def test_loop_that_commits_the_batch_at_its_end(self) -> None:
        while self.is_running():
            with contextlib.suppress(OSError):
                batch, tags = self.receive_batch(), []
                for message in batch:
                    tags.append(self.read_tag(message))
                self.committed_tags += tags
                pullwire.consume_all(batch)
        self.check_order()

    def test_handler_may_still_settle_the_message(self) -> None:
        while len(self.committed_tags) < len(TAGS) - 1:
            try:
                for message in self.receive_batch():
                    self.commit_message(message)
            except OSError:
                other_thread = threading.Thread(target=self.receiver.receive_batch, args=(0, 1))
                other_thread.start()
                other_thread.join()
                message.reject(7, f"tag {message.tag}")
        self.assertEqual(self.committed_tags, [1, 3, 4, 5])
        outcomes = {c.tag: c.outcome for c in self.take_completions(self.sender)}
        self.assertEqual(outcomes, dict.fromkeys(TAGS, Outcome.DELIVERED) | {2: Outcome.REJECTED})

    def test_message_that_the_loop_has_passed_on_is_kept(self) -> None:
        batch, queue = self.receive_batch(), []
        with self.assertRaises(OSError):
            for message in batch:
                self.read_tag(message)
                queue.append(message)
        self.assertEqual(self.receive_batch()[0].tag, 2)
        self.assertEqual([message.settled for message in batch], [False, True, True])

    def test_loop_without_an_exception_releases_nothing(self) -> None:
        batch = self.receive_batch()
        for message in batch:
            break
        self.assertTrue(any(message.tag == 1 for message in batch))
        self.assertEqual(next(message.tag for message in batch), 1)
        for message in batch:
            with contextlib.suppress(OSError):
                self.read_tag(message)
        self.assertEqual(self.receive_batch()[0].tag, 4)
        self.assertIsInstance(batch, list)
        self.assertEqual([message.tag for message in batch + []], [1, 2, 3])

    def test_close_does_not_wait_for_a_failed_loop(self) -> None:
        with self.assertRaises(OSError):
            for message in self.receive_batch():
                self.commit_message(message)
        self.receiver.close(TIMEOUT)
        self.assertTrue(message.settled)

    def test_with_batch_covers_comprehensions_and_slices(self) -> None:
        while self.is_running():
            with contextlib.suppress(OSError), self.receive_batch() as batch:
                self.committed_tags += [self.read_tag(message) for message in batch[:]]
                pullwire.consume_all(batch)
        self.check_order()

    def test_with_message_covers_a_single_receive(self) -> None:
        while self.is_running():
            with contextlib.suppress(OSError), self.receive_message(self.receiver) as message:
                self.commit_message(message)
        self.check_order()

    def test_leaving_with_never_consumes(self) -> None:
        with self.receive_message(self.receiver) as message:
            pass
        with self.receive_batch() as batch:
            self.assertEqual((batch[0].tag, batch[0].redelivered), (1, True))
        self.assertEqual(self.receive_batch()[0].delivery_count, 3)
        with self.assertRaisesRegex(ValueError, "already settled"), message:
            pass

    def test_async_for_with_message(self) -> None:
        async def run_loop() -> None:
            async with pullwire.AsyncReceiver(self.receiver) as messages:
                while self.is_running():
                    with contextlib.suppress(OSError):
                        async for message in messages:
                            with message:
                                self.commit_message(message)
                            if not self.is_running():
                                break

        asyncio.run(run_loop())
        self.check_order()

    def test_cancelled_loop_over_an_async_batch(self) -> None:
        async def run_loop() -> None:
            async with pullwire.AsyncReceiver(self.receiver) as messages:
                while self.is_running():
                    batch = await messages.receive_batch(3)
                    with contextlib.suppress(TimeoutError):
                        async with asyncio.timeout(0):
                            for message in batch:
                                try:
                                    self.commit_message(message)
                                except OSError:
                                    await asyncio.Event().wait()

        asyncio.run(run_loop())
        self.check_order()
