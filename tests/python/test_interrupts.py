"""Exceptions from signal handlers, raised inside the package's calls."""

import select
import signal
import threading
import unittest.mock
from collections.abc import Callable
from types import FrameType
from typing import TypeVar

import pullwire
from command_case import TIMEOUT, wait_until
from endpoint_case import EndpointCase

Result = TypeVar("Result")


def interrupt_wait(
    wait: Callable[[], Result], end_wait: Callable[[], object]
) -> Result | KeyboardInterrupt:
    """During `wait`, sends a signal whose handler raises, and then calls `end_wait`."""

    def send_signal() -> None:
        signal.pthread_kill(thread_id, signal.SIGUSR1)
        end_wait()

    def raise_interrupt(number: int, frame: FrameType | None) -> None:
        # On a loaded machine, the signal can arrive before or after `wait`.
        if is_waiting:
            raise KeyboardInterrupt

    thread_id, timer = threading.get_ident(), threading.Timer(0.01, send_signal)
    is_waiting = False
    signal.signal(signal.SIGUSR1, raise_interrupt)
    timer.start()
    try:
        is_waiting = True
        return wait()
    except KeyboardInterrupt as interrupt:
        return interrupt
    finally:
        is_waiting = False
        timer.join()


def is_readable(endpoint: pullwire.Sender | pullwire.Receiver, timeout: float = 0) -> bool:
    return bool(select.select([endpoint], [], [], timeout)[0])


class InterruptTest(EndpointCase):
    def setUp(self) -> None:
        super().setUp()
        self.receiver, self.sender = self.open_receiver(), self.open_sender(max_message_size=1024)
        self.connection = self.sender.connect("agg", [self.address], send_buffer=1024)

    def interrupt_drain(self, close: Callable[[], None]) -> None:
        def send_signal() -> None:
            # This waits for space until the drain begins.
            self.assertRaises(pullwire.Closed, self.connection.send, bytes(1024))
            signal.raise_signal(signal.SIGUSR1)

        signal.signal(signal.SIGUSR1, signal.default_int_handler)
        threading.Thread(target=send_signal).start()
        self.assertRaises(KeyboardInterrupt, close)

    def poll_until_closed(self) -> list[str]:
        completions = []

        def is_closed() -> bool:
            try:
                completions.extend(self.sender.poll_completions())
            except pullwire.Closed:
                return True
            return False

        wait_until(is_closed)
        return [completion.outcome for completion in completions]

    def test_an_interrupted_poll_keeps_its_completions(self) -> None:
        for tag in range(0, 20, 2):
            self.connection.send(b"x", tag=tag)
            message = self.receive_message(self.receiver)
            self.sender.poll_events()
            result = interrupt_wait(self.sender.poll_completions, message.consume)
            completions = [] if isinstance(result, KeyboardInterrupt) else result
            self.sender.flush(TIMEOUT)
            self.assertTrue(completions or is_readable(self.sender))
            self.connection.send(b"x", tag=tag + 1)
            self.receive_message(self.receiver).consume()
            self.sender.flush(TIMEOUT)
            completions += self.sender.poll_completions(0)
            self.assertEqual([completion.tag for completion in completions], [tag, tag + 1])
            pullwire.acknowledge_all(completions)
        self.sender.close(TIMEOUT)
        self.sender.poll_events()
        self.assertFalse(is_readable(self.sender))

    def test_an_interrupted_poll_keeps_its_events(self) -> None:
        endpoints: list[pullwire.Sender | pullwire.Receiver] = [self.sender, self.receiver]
        for endpoint in endpoints:
            self.assertTrue(is_readable(endpoint, TIMEOUT))
            # A handler can run in any Python code, such as this constructor.
            with unittest.mock.patch("pullwire.types.Event", side_effect=KeyboardInterrupt):
                self.assertRaises(KeyboardInterrupt, endpoint.poll_events)
            self.assertTrue(is_readable(endpoint))
            self.assertIn(pullwire.EventKind.CONNECTED, [e.kind for e in endpoint.poll_events()])

    def test_an_interrupted_send_names_the_message_that_it_accepted(self) -> None:
        for _ in range(10):
            self.connection.send(bytes(1024))
            self.receive_message(self.receiver).consume()
            self.sender.flush(TIMEOUT)
            # The send waits for the space that this outcome occupies.
            [completion] = self.sender.poll_completions(0)
            result = interrupt_wait(
                lambda: self.connection.send(bytes(1024)), completion.acknowledge
            )
            message_id = (
                vars(result).get("message_id") if isinstance(result, KeyboardInterrupt) else result
            )
            [statistics] = self.sender.get_statistics().connections
            self.assertEqual(statistics.pending_messages, int(message_id is not None))
            if message_id is not None:
                message = self.receive_message(self.receiver)
                self.assertEqual(message.id, message_id)
                message.consume()
                self.take_completions(self.sender)

    def test_polling_ends_after_an_interrupted_close(self) -> None:
        self.connection.send(b"x")
        message = self.receive_message(self.receiver)
        self.interrupt_drain(lambda: self.sender.close(None))
        message.consume()
        self.assertEqual(self.poll_until_closed(), ["delivered"])

    def test_an_interrupted_exit_from_with_closes_at_once(self) -> None:
        self.connection.send(b"x")
        message = self.receive_message(self.receiver)
        with unittest.mock.patch("pullwire._endpoints.EXIT_TIMEOUT", None):
            self.interrupt_drain(lambda: self.sender.__exit__(None))
        self.assertEqual([c.outcome for c in self.sender.poll_completions(0)], ["unknown"])
        self.assertEqual(self.poll_until_closed(), [])
        message.release()

    def test_polling_ends_after_release_outbox(self) -> None:
        self.sender.release_outbox()
        self.assertEqual(self.poll_until_closed(), [])


class StoreInterruptTest(EndpointCase):
    def test_an_interrupt_in_a_store_method_reaches_the_caller(self) -> None:
        receiver, sender = self.open_receiver(), self.open_sender()
        sender.connect("agg", [self.address]).send(b"x")
        receipt = self.receive_message(receiver).make_receipt()
        legacy = pullwire.LegacyReceipt("old", bytes(16), 1, 0, 5, receipt.verdict, 4, 0, b"")
        for exception in (KeyboardInterrupt, SystemExit, OSError):
            method = unittest.mock.Mock(side_effect=exception)
            transaction = unittest.mock.Mock(lock_rows=method, read_rows=method)
            store = unittest.mock.Mock(
                begin_transaction=method, get_id=lambda: bytes(16), is_shared=lambda: True
            )
            expected = pullwire.Error if exception is OSError else exception
            self.assertRaises(expected, pullwire.claim_receipts, transaction, [receipt])
            self.assertRaises(expected, pullwire.import_legacy_receipts, store, [legacy])
            self.assertRaises(expected, pullwire.purge_receipts, store, "old")
