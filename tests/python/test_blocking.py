"""The blocking interface."""

import array
import ast
import contextlib
import ctypes
import gc
import threading
import time
import unittest.mock
from pathlib import Path
from typing import Any

import pullwire
from command_case import TIMEOUT, wait_until
from endpoint_case import EndpointCase


class ConnectedTest(EndpointCase):
    def setUp(self) -> None:
        super().setUp()
        self.receiver = self.open_receiver()
        self.sender = self.open_sender()
        self.connection = self.sender.connect("agg", [self.address], send_buffer=4 * 2**20)

    def test_each_settlement_reaches_the_sender(self) -> None:
        message_id = self.connection.send(array.array("B", b"first"), tag=2**64 - 1)
        self.connection.send(b"", tag=2)
        self.receive_message(self.receiver).release()
        first, second = (self.receive_message(self.receiver) for _ in range(2))
        self.assertEqual(
            (first.id, first.sender_name, first.tag, first.redelivered, bytes(first.payload)),
            (message_id, "gw1", 2**64 - 1, True, b"first"),
        )
        self.assertEqual(bytes(second.payload), b"")
        first.consume()
        second.reject(9, b"bad \xff")
        outcomes = {
            c.tag: (c.outcome, c.rejection_code, c.rejection_reason)
            for c in self.take_completions(self.sender)
        }
        self.assertEqual(
            outcomes, {2**64 - 1: ("delivered", 0, ""), 2: ("rejected", 9, "bad \ufffd")}
        )
        [connection] = self.sender.get_statistics().connections
        self.assertEqual((connection.peer_name, connection.delivered_bytes), ("agg", 5))
        self.assertTrue(connection.paths[0].usable)
        self.assertEqual(connection.paths[0].uplink, "lo")
        statistics = self.receiver.get_statistics(include_connections=True)
        self.assertEqual((statistics.consumed_messages, statistics.rejected_messages), (1, 1))
        self.assertEqual(statistics.connections[0].peer_name, "gw1")
        for health in (statistics.health, self.sender.get_statistics().health):
            self.assertGreater(health.certificate_expiry_time, time.time())

    def test_views_outlive_settlement_buffer_reuse_and_the_receiver(self) -> None:
        views = []
        for value in range(20):
            self.connection.send(bytes([value]) * 50_000)
            message = self.receive_message(self.receiver)
            views.append(message.payload[100:])
            message.consume()
            self.take_completions(self.sender)
        self.receiver.close(TIMEOUT)
        del message, self.receiver
        self.doCleanups()
        gc.collect()
        self.assertEqual([set(view) for view in views], [{value} for value in range(20)])
        self.assertTrue(views[0].readonly)

    def test_acknowledge_all_frees_the_buffer_and_keeps_the_attributes(self) -> None:
        for tag in (1, 2):
            self.connection.send(b"x", tag=tag)
            self.receive_message(self.receiver).reject(tag, "reason")
        self.sender.flush(TIMEOUT)
        completions = self.sender.poll_completions(0)
        self.assertGreater(self.sender.get_statistics().connections[0].buffered_bytes, 0)
        pullwire.acknowledge_all(completions + completions)
        self.assertEqual(self.sender.get_statistics().connections[0].buffered_bytes, 0)
        self.assertEqual([c.rejection_reason for c in completions], ["reason", "reason"])
        self.assertRaises(TypeError, pullwire.acknowledge_all, [None])

    def test_settled_message_raises(self) -> None:
        self.connection.send(b"a")
        self.connection.send(b"b")
        first, second = (self.receive_message(self.receiver) for _ in range(2))
        pullwire.consume_all([first, first])
        self.assertTrue(first.settled)
        for name in ("payload", "id", "sender_name", "tag", "redelivered", "epoch"):
            self.assertRaises(ValueError, getattr, first, name)
        self.assertRaises(ValueError, first.release)
        self.assertRaises(ValueError, pullwire.consume_all, [second, first])
        self.assertFalse(second.settled)

    def test_dropped_message_comes_again(self) -> None:
        self.connection.send(b"a")
        self.assertFalse(self.receive_message(self.receiver).redelivered)
        self.assertTrue(self.receive_message(self.receiver).redelivered)

    def test_full_buffer_and_bad_arguments(self) -> None:
        self.connection.send(bytes(4 * 2**20))
        self.assertIsNone(self.connection.try_send(b"x"))
        self.assertRaises(pullwire.Timeout, self.connection.send, b"x", timeout=0.12)
        self.assertRaises(pullwire.Timeout, self.connection.flush, 0.01)
        with self.assertRaises(pullwire.Error) as raised:
            self.connection.send(bytes(4 * 2**20 + 1))
        self.assertEqual(raised.exception.code, "message_too_large")
        self.assertRaises(TypeError, self.connection.send, "text")
        self.assertRaises(BufferError, self.connection.send, memoryview(b"abcd")[::2])
        self.assertRaises(ValueError, self.receiver.receive, float("nan"))
        self.assertRaises(pullwire.Timeout, self.sender.close, 0)
        self.assertRaises(pullwire.Closed, self.connection.send, b"x")

    def test_a_waiting_send_keeps_its_turn_while_another_thread_holds_the_gil(self) -> None:
        def send_large_message(connection: pullwire.Connection) -> None:
            with contextlib.suppress(pullwire.Closed):
                connection.send(bytes(4 * 2**20))

        def send_small_message(connection: pullwire.Connection, ids: list[object]) -> None:
            with contextlib.suppress(pullwire.Timeout):
                ids.append(connection.send(b"x", timeout=0.05))

        # The large send's interval of 50 ms ends while the small one waits and the GIL is held.
        def try_overtake(connection: pullwire.Connection) -> bool:
            ids: list[object] = []
            time.sleep(0.025)
            thread = threading.Thread(target=send_small_message, args=[connection, ids])
            thread.start()
            time.sleep(0.005)
            ctypes.PyDLL(None).usleep(70_000)
            thread.join()
            return bool(ids)

        # On a busy host, the scheduler can cost the sending thread its turn too.
        def is_turn_kept() -> bool:
            sender = self.open_sender()
            connection = sender.connect(
                "agg", [self.address.split(":")[0] + ":7599"], send_buffer=4 * 2**20
            )
            connection.send(b"x")
            thread = threading.Thread(target=send_large_message, args=[connection])
            thread.start()
            thread.join(0.2)
            was_overtaken = any(try_overtake(connection) for _ in range(5))
            self.close_endpoint(sender)
            thread.join()
            return not was_overtaken

        wait_until(is_turn_kept)

    def test_waiting_releases_the_gil_and_ends_at_close(self) -> None:
        payloads = []

        def receive_until_closed() -> None:
            while message := self.receiver.receive():
                payloads.append(bytes(message.payload))
                message.consume()

        thread = threading.Thread(target=receive_until_closed)
        thread.start()
        self.connection.send(b"x")
        self.connection.flush()
        self.receiver.close(None)
        thread.join()
        self.assertEqual(payloads, [b"x"])


class OptionTest(EndpointCase):
    def test_outbox_recovers_pending_tags(self) -> None:
        self.open_receiver().pause()
        sender = pullwire.Sender(self.load_credentials("gw1"), outbox=self.directory / "out")
        sender.connect("agg", [self.address]).send(b"x", tag=5)
        self.assertRaises(pullwire.Timeout, sender.close, 0)
        del sender
        sender = self.open_sender(outbox=self.directory / "out")
        self.assertEqual(sender.get_recovered_names(), ["agg"])
        state = sender.connect("agg", [self.address]).get_recovered_state()
        self.assertEqual(state, pullwire.RecoveredState([5], 5))

    def test_outbox_is_bounded_and_can_be_emptied(self) -> None:
        options: dict[str, Any] = {"outbox": self.directory / "out", "max_message_size": 1000}
        sender = self.open_sender(outbox_name="blue", outbox_max_size=2000, **options)
        connection = sender.connect("agg", [self.address])
        connection.send(b"x" * 1000, tag=5)
        connection.send(b"y" * 1000, tag=6)
        self.assertRaisesRegex(pullwire.Timeout, "max_size", connection.send, b"z", timeout=0)
        sender.release_outbox()
        with self.assertRaisesRegex(pullwire.Error, "stored name 'blue'"):
            self.open_sender(outbox_name="green", **options)
        sender = self.open_sender(**options)
        sender.remove_from_outbox("agg", 1)
        entries = [(entry.tag, entry.payload, entry.outcome) for entry in sender.read_outbox("agg")]
        self.assertEqual(entries, [(6, b"y" * 1000, pullwire.Outcome.UNKNOWN)])

    def test_authorize_admits_only_on_true(self) -> None:
        answers = {"gw1": "yes", "agg": True}
        self.open_receiver(authorize=lambda name: answers[name])
        with unittest.mock.patch("sys.unraisablehook") as hook, self.assertLogs("pullwire") as logs:
            for name in ("gw1", "gw2"):
                sender = self.open_sender(name)
                sender.connect("agg", [self.address])
                error = self.wait_for_event(sender, pullwire.EventKind.CONNECT_FAILED).error
                self.assertEqual(error and error.code, "unauthorized")
                sender.close(0)
            wait_until(lambda: "unauthorized" in "".join(logs.output))
            hook.assert_called()
        sender = self.open_sender("agg")
        sender.connect("agg", [self.address])
        self.wait_for_event(sender, pullwire.EventKind.CONNECTED)

    def test_bad_options_name_the_cause(self) -> None:
        self.assertRaisesRegex(ValueError, "link_rate", self.open_receiver, link_rate=-1)
        self.assertRaisesRegex(pullwire.Error, "memory_budget", self.open_receiver, memory_budget=1)
        self.assertRaises(TypeError, self.open_receiver, receipts=None)
        self.assertRaises(TypeError, self.open_sender, outbox=None)
        self.assertRaisesRegex(pullwire.Error, "absent", self.load_credentials, "absent")

    def test_receiver_rejects_a_message_above_its_limit(self) -> None:
        self.open_receiver(max_message_size=1024)
        sender = self.open_sender()
        sender.connect("agg", [self.address]).send(bytes(1025))
        [completion] = self.take_completions(sender)
        self.assertEqual(completion.rejection_code, pullwire.REJECTED_TOO_LARGE)

    def test_stub_declares_every_native_member(self) -> None:
        stub = ast.parse(Path(pullwire.__file__).with_name("_native.pyi").read_text())
        for node in stub.body:
            if isinstance(node, ast.ClassDef):
                declared = [member.name for member in node.body if hasattr(member, "name")]
                actual = vars(getattr(pullwire._native, node.name))
                self.assertEqual(
                    *({n for n in names if n[0] != "_"} for names in (declared, actual))
                )

    def test_key_log_is_private(self) -> None:
        path = self.directory / "keys"
        self.open_receiver()
        self.open_sender(key_log_file=path).connect("agg", [self.address])
        wait_until(lambda: "PULLWIRE_SENDER_SECRET" in path.read_text())
        self.assertEqual(path.stat().st_mode & 0o777, 0o600)
