"""A report is acknowledged only after `on_event` has returned for it."""

import asyncio
import sys
import threading
import unittest
import unittest.mock

import pullwire
from command_case import TIMEOUT, wait_until
from endpoint_case import EndpointCase
from pullwire import EventKind, sql


class EventHandlerCase(EndpointCase):
    def deliver_from_empty_outbox(self, tag):
        with self.open_sender(outbox=self.directory / f"outbox{tag}", outbox_name="main") as sender:
            sender.connect("agg", [self.address]).send(b"x", tag=tag)
            sender.flush(TIMEOUT)


class UnacknowledgedReportTest(EventHandlerCase):
    def is_flagged_after_a_lost_outbox(self, **options):
        receiver = self.open_receiver(receipts=self.directory / "receipts")
        options.update(outbox_name="main", increasing_tags=False)
        for name in ("first", "second"):
            with self.open_sender(outbox=self.directory / name, **options) as sender:
                connection = sender.connect("agg", [self.address])
                for _ in range(2):
                    connection.send(b"x")
                    message = self.receive_message(receiver)
                    is_flagged = message.redelivered
                    message.consume()
                    self.take_completions(sender)
        return is_flagged

    def test_default_sender_flags_no_new_message(self):
        self.assertFalse(self.is_flagged_after_a_lost_outbox())

    def test_sender_with_explicit_acknowledgement_flags_each_message(self):
        self.assertTrue(self.is_flagged_after_a_lost_outbox(explicit_acknowledgement=True))


class AsyncioHandlerTest(EventHandlerCase, unittest.IsolatedAsyncioTestCase):
    async def asyncSetUp(self):
        asyncio.get_running_loop().set_exception_handler(lambda *_: None)

    def start_consuming(self, on_event=None):
        receiver = self.open_receiver(receipts=self.directory / "receipts")

        async def consume_messages():
            async for message in pullwire.AsyncReceiver(receiver, on_event):
                message.consume()

        self.consumer = asyncio.create_task(consume_messages())
        return receiver

    async def reports_outbox_behind(self, handle_report, **options):
        """Runs one start of a sender with the second outbox, which polls after each delivery."""
        kinds = set()

        def handle_event(event):
            kinds.add(event.kind)
            return handle_report() if event.kind is EventKind.OUTBOX_BEHIND else None

        endpoint = self.open_sender(outbox=self.directory / "second", outbox_name="main", **options)
        async with pullwire.AsyncSender(endpoint, handle_event) as sender:
            connection = sender.connect("agg", [self.address])
            for _ in range(3):
                (await connection.deliver(b"x")).acknowledge()
        return EventKind.OUTBOX_BEHIND in kinds

    async def test_report_of_a_sender_comes_until_its_handler_has_finished(self):
        self.start_consuming()
        await asyncio.to_thread(self.deliver_from_empty_outbox, 1)

        async def raise_error():
            raise OSError("injected")

        self.assertTrue(await self.reports_outbox_behind(unittest.mock.Mock(side_effect=OSError)))
        self.assertTrue(await self.reports_outbox_behind(raise_error))
        self.assertTrue(await self.reports_outbox_behind(asyncio.Event().wait))
        self.assertTrue(await self.reports_outbox_behind(list, explicit_acknowledgement=True))
        self.assertTrue(await self.reports_outbox_behind(lambda: asyncio.sleep(0)))
        self.assertFalse(await self.reports_outbox_behind(list))

    async def test_report_of_a_receiver_is_repeated_after_an_exception(self):
        counts = asyncio.Queue()
        errors = [OSError("injected")]

        def handle_event(event):
            if event.kind is EventKind.OUTBOX_BEHIND:
                if errors:
                    raise errors.pop()
                counts.put_nowait(receiver.get_statistics().unacknowledged_reports)

        receiver = self.start_consuming(handle_event)
        for tag in (1, 2):
            await asyncio.to_thread(self.deliver_from_empty_outbox, tag)
        self.assertEqual(await asyncio.wait_for(counts.get(), TIMEOUT), 1)
        self.assertEqual(receiver.get_statistics().unacknowledged_reports, 0)


class ConsumerHandlerTest(EventHandlerCase):
    def run_consumer(self, on_event):
        consumer = sql.Consumer(
            self.load_credentials("agg"),
            database=sql.Sqlite(self.directory / "ledger.db"),
            listen=[self.address],
            apply=lambda *_: None,
            on_event=on_event,
        )
        self.addCleanup(self.close_endpoint, consumer)
        for tag in (1, 2):
            self.deliver_from_empty_outbox(tag)
        return consumer.receiver

    def test_report_is_repeated_after_an_exception(self):
        self.enterContext(unittest.mock.patch.object(sys, "unraisablehook", lambda _: None))
        counts = []

        def handle_event(receiver, event):
            if event.kind is EventKind.OUTBOX_BEHIND:
                counts.append(receiver.get_statistics().unacknowledged_reports)
                if len(counts) == 1:
                    raise OSError("injected")

        receiver = self.run_consumer(handle_event)
        wait_until(lambda: counts and receiver.get_statistics().unacknowledged_reports == 0)
        self.assertEqual(counts, [1, 1])

    def test_coroutine_that_the_handler_returns_is_run(self):
        has_report = threading.Event()

        async def handle_event(event):
            await asyncio.sleep(0)
            if event.kind is EventKind.OUTBOX_BEHIND:
                has_report.set()

        self.run_consumer(lambda _, event: handle_event(event))
        self.assertTrue(has_report.wait(TIMEOUT))
