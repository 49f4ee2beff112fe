"""Groups, diagnostic connections and the sender's reports."""

import unittest

import pullwire
from endpoint_case import EndpointCase


class GroupTest(EndpointCase, unittest.IsolatedAsyncioTestCase):
    def list_members(self) -> list[pullwire.ReceiverAddress]:
        return [pullwire.ReceiverAddress("agg", [self.address])]

    def consume_message(self, receiver: pullwire.Receiver) -> tuple[int, bool]:
        message = self.receive_message(receiver)
        fields = (message.tag, message.redelivered)
        message.consume()
        return fields

    def test_only_a_message_without_a_key_passes_a_released_one(self) -> None:
        receiver, sender = self.open_receiver(), self.open_sender(outbox_name="spool")
        group = sender.connect_group("ledger", self.list_members())
        self.assertEqual(group.get_connections()[group.get_member_index(7)].index, 0)
        self.assertIsNone(group.get_last_stored_tag())
        self.assertIsNone(group.get_last_high_priority_tag())
        group.send(b"first", tag=1, key=7)
        self.receive_message(receiver).release(3600)
        group.try_send(b"second", tag=2, key=7)
        group.send(b"third", tag=3)
        self.assertEqual(self.consume_message(receiver), (3, False))
        self.assertRaises(pullwire.Timeout, group.flush, 0)

    async def test_asynchronous_group_delivers(self) -> None:
        receiver = self.open_receiver()
        async with pullwire.AsyncSender(self.open_sender(outbox_name="spool")) as sender:
            group = sender.connect_group("ledger", self.list_members())
            await group.send(b"batch", tag=4, key=7)
            self.assertEqual(self.consume_message(receiver), (4, False))
            self.assertEqual((await anext(sender)).outcome, pullwire.Outcome.DELIVERED)

    async def test_key_selects_a_lane(self) -> None:
        receiver = self.open_receiver()
        async with pullwire.AsyncSender(self.open_sender(outbox_name="spool")) as sender:
            group = sender.connect_group("ledger", self.list_members(), lane_count=8)
            self.assertEqual(len(group.group.get_connections()), 8)
            await group.send(b"batch", tag=4, key=7)
            message = self.receive_message(receiver)
            self.assertEqual(message.connection_name, f"ledger/{group.group.get_member_index(7)}")
            message.consume()
            self.assertEqual((await anext(sender)).outcome, pullwire.Outcome.DELIVERED)

    def test_unnamed_outbox_in_memory_is_refused(self) -> None:
        self.open_receiver()
        with self.assertRaisesRegex(pullwire.Error, "set the outbox name"):
            self.open_sender().connect_group("ledger", self.list_members())

    def test_diagnostic_connection_takes_no_message(self) -> None:
        self.open_receiver()
        sender = self.open_sender()
        connection = sender.connect("agg", [self.address], diagnostic=True)
        self.wait_for_event(sender, pullwire.EventKind.CONNECTED)
        self.assertRaisesRegex(pullwire.Error, "diagnostic", connection.try_send, b"batch")

    def test_only_increasing_tags_flag_a_resubmission(self) -> None:
        receiver = self.open_receiver()
        for index, (increasing_tags, is_flagged) in enumerate(
            [(True, False), (True, True), (False, False)]
        ):
            with self.open_sender(
                outbox=self.directory / f"outbox{index}",
                increasing_tags=increasing_tags,
                explicit_acknowledgement=True,
            ) as sender:
                connection = sender.connect("agg", [self.address])
                self.wait_for_event(sender, pullwire.EventKind.CONNECTED)
                sender.acknowledge_reports()
                connection.send(b"batch", tag=5)
                self.assertEqual(self.consume_message(receiver), (5, is_flagged))
