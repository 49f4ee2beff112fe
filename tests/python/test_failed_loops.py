"""The order of commits when the application catches an exception and goes on receiving."""

import asyncio
import concurrent.futures
import contextlib
import itertools
import sys
import threading
from collections.abc import Callable
from types import FrameType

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
        self.connection = self.sender.connect("agg", [self.address])
        self.send_messages()

    def send_messages(self) -> None:
        self.connection.send(b"x", tag=TAGS[0])
        message_size = wait_until(self.get_unconsumed_bytes)
        for tag in TAGS[1:]:
            self.connection.send(b"x", tag=tag)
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

    def test_loop_over_single_receives(self) -> None:
        while self.is_running():
            with contextlib.suppress(OSError):
                message = self.receiver.receive(TIMEOUT)
                self.commit_message(message)
        self.check_order()

    def test_loop_whose_batch_fails_in_a_slice(self) -> None:
        def commit_messages(messages: list[pullwire.Message]) -> None:
            for message in messages:
                self.commit_message(message)

        while self.is_running():
            with contextlib.suppress(OSError):
                batch = self.receiver.receive_batch(TIMEOUT, 3)
                commit_messages(batch[:])
        self.check_order()

    def test_repeated_async_for(self) -> None:
        async def commit_all() -> None:
            receiver = pullwire.AsyncReceiver(self.receiver)
            while self.is_running():
                with contextlib.suppress(OSError):
                    async for message in receiver:
                        self.commit_message(message)
                        if not self.is_running():
                            break

        asyncio.run(commit_all())
        self.check_order()

    def test_receive_releases_no_message_that_outlives_its_assignment(self) -> None:
        first = self.receiver.receive(TIMEOUT)
        messages = []
        for _ in range(2):
            message = self.receiver.receive(TIMEOUT)
            messages.append(message)
        for _ in range(2):
            message = None
            message = self.receiver.receive(TIMEOUT)
            messages.append(message)
        self.assertEqual([message.tag for message in (first, *messages)], TAGS)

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

    def test_close_waits_for_the_message_of_a_failed_loop(self) -> None:
        with self.assertRaises(OSError):
            for message in self.receive_batch():
                self.commit_message(message)
        with concurrent.futures.ThreadPoolExecutor(1) as pool:
            pool.submit(self.consume_during_close, [message])
            self.receiver.close(TIMEOUT)
        completions: list[pullwire.Completion] = []

        def poll_tags() -> list[int]:
            completions.extend(self.sender.poll_completions(0))
            return [c.tag for c in completions if c.outcome is Outcome.DELIVERED]

        wait_until(lambda: poll_tags() == [1, 2])

    def consume_during_close(self, messages: list[pullwire.Message]) -> None:
        wait_until(self.receiver._closed_flag.is_set)
        pullwire.consume_all(messages)

    def test_loop_over_a_copy_keeps_the_message_of_a_worker(self) -> None:
        has_started, may_commit = threading.Event(), threading.Event()

        def commit_when_allowed(message: pullwire.Message) -> None:
            has_started.set()
            may_commit.wait(TIMEOUT)
            self.commit_message(message)

        self.has_failed = True
        with concurrent.futures.ThreadPoolExecutor(1) as pool:
            batch = self.receive_batch()
            with self.assertRaises(TimeoutError):
                for message in list(batch):
                    future = pool.submit(commit_when_allowed, message)
                    has_started.wait(TIMEOUT)
                    future.result(0)
            for later_message in batch[1:]:
                later_message.release()
            later_batch = self.receive_batch()
            may_commit.set()
            future.result(TIMEOUT)
        self.commit_unsettled(later_batch)
        while self.is_running():
            self.commit_unsettled(self.receive_batch())
        self.check_order()

    def test_message_whose_worker_has_failed_is_released(self) -> None:
        with concurrent.futures.ThreadPoolExecutor(1) as pool:
            while self.is_running():
                with contextlib.suppress(OSError):
                    for message in self.receive_batch():
                        pool.submit(self.commit_message, message).result(TIMEOUT)
        self.check_order()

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

    def commit_unsettled(self, batch: pullwire.MessageBatch) -> None:
        for message in batch:
            if not message.settled:
                self.commit_message(message)

    def test_batch_is_kept_once_a_later_one_was_received(self) -> None:
        batches = [self.receive_batch(), self.receive_batch()]
        self.assertRaises(OSError, self.commit_unsettled, batches[0])
        batches.append(self.receiver.receive_batch(0))
        for batch in batches:
            self.commit_unsettled(batch)
        self.check_order()

    def test_receive_of_another_task_releases_nothing(self) -> None:
        async def run_tasks() -> None:
            messages = pullwire.AsyncReceiver(self.receiver)
            has_failed = asyncio.Event()

            async def receive_after_failure() -> pullwire.MessageBatch:
                await has_failed.wait()
                return await messages.receive_batch(3)

            other_task = asyncio.create_task(receive_after_failure())
            batch = await messages.receive_batch(3)
            self.assertRaises(OSError, self.commit_unsettled, batch)
            has_failed.set()
            later_batch = await other_task
            self.assertEqual([message.settled for message in batch], [True, False, False])
            self.commit_unsettled(batch)
            self.commit_unsettled(later_batch)

        asyncio.run(run_tasks())
        self.check_order()

    def test_receive_on_a_child_task_or_its_thread(self) -> None:
        async def run_loop() -> None:
            while self.is_running():
                with contextlib.suppress(OSError):
                    batch = await asyncio.wait_for(asyncio.to_thread(self.receive_batch), TIMEOUT)
                    self.commit_unsettled(batch)

        asyncio.run(run_loop())
        self.check_order()

    def test_batch_that_is_dropped_while_another_thread_receives(self) -> None:
        """The event loop drops the batch just after it has started the next receive."""

        async def run_loop() -> None:
            while self.is_running():
                with contextlib.suppress(OSError):
                    for message in await asyncio.to_thread(self.receive_batch):
                        self.commit_message(message)

        for _ in range(60):
            self.has_failed = False
            asyncio.run(run_loop())
            self.check_order()
            self.send_messages_again()

    def send_messages_again(self) -> None:
        self.take_completions(self.sender)
        wait_until(lambda: self.get_unconsumed_bytes() == 0)
        self.committed_tags.clear()
        self.send_messages()

    def test_loop_on_a_child_task(self) -> None:
        async def commit_batch(batch: pullwire.MessageBatch) -> None:
            self.commit_unsettled(batch)

        async def run_loop() -> None:
            messages = pullwire.AsyncReceiver(self.receiver)
            while self.is_running():
                with contextlib.suppress(OSError):
                    batch = await messages.receive_batch(3)
                    await asyncio.create_task(commit_batch(batch))

        asyncio.run(run_loop())
        self.check_order()

    def check_each_interrupt(self, run_loop: Callable[[], None]) -> None:
        """Raises at each point of the package where Python could run a signal handler."""

        def interrupt_package(frame: FrameType, event: str, _: object) -> None:
            is_in_package = frame.f_globals["__name__"].startswith("pullwire.")
            if is_in_package and event in ("call", "c_return") and next(points) == point_index:
                raise KeyboardInterrupt

        self.has_failed = True
        for point_index in itertools.count():
            points = itertools.count()
            sys.setprofile(interrupt_package)
            try:
                run_loop()
                break
            except KeyboardInterrupt:
                # The traceback keeps the interrupted frames until this handler ends.
                run_loop()
            finally:
                sys.setprofile(None)
            while self.is_running():
                run_loop()
            self.check_order()
            self.send_messages_again()
        self.assertGreater(point_index, 0)

    def test_interrupts_of_a_plain_loop(self) -> None:
        self.check_each_interrupt(lambda: self.commit_unsettled(self.receive_batch()))

    def test_interrupts_of_a_with_block(self) -> None:
        def run_loop() -> None:
            with self.receive_batch() as batch:
                self.commit_unsettled(batch)

        self.check_each_interrupt(run_loop)
