"""Reports and flags after a store or an outbox has lost records."""

import shutil

import pullwire
from command_case import TIMEOUT, wait_until
from endpoint_case import EndpointCase
from pullwire import EventKind


class RollbackReportTest(EndpointCase):
    def list_attach_events(self, sender: pullwire.Sender) -> set[EventKind]:
        """Connects `sender`, and returns the kinds of its events up to `connected`."""
        kinds = set()

        def is_connected() -> bool:
            kinds.update(event.kind for event in sender.poll_events())
            return EventKind.CONNECTED in kinds

        sender.connect("agg", [self.address])
        wait_until(is_connected)
        return kinds

    def test_loss_is_reported_after_a_copy_has_delivered_the_message_again(self) -> None:
        receipts, backup = self.directory / "receipts", self.directory / "backup"
        outbox, copy = self.directory / "outbox", self.directory / "copy"
        self.open_receiver(receipts=receipts).close(TIMEOUT)
        shutil.copytree(receipts, backup)
        sender = self.open_sender(outbox=outbox)
        sender.connect("agg", [self.address]).send(b"x", tag=1)
        sender.release_outbox()
        shutil.copytree(outbox, copy)
        for outbox_path, receipt_path in ((outbox, receipts), (copy, backup)):
            with self.open_receiver(receipts=receipt_path) as receiver:
                with self.open_sender(outbox=outbox_path) as sender:
                    self.assertNotIn(EventKind.RECEIPTS_LOST, self.list_attach_events(sender))
                    self.receive_message(receiver).consume()
                    self.take_completions(sender)

        receiver = self.open_receiver(receipts=backup)
        kinds = self.list_attach_events(self.open_sender(outbox=outbox))
        self.assertIn(EventKind.RECEIPTS_LOST, kinds)
        self.wait_for_event(receiver, EventKind.RECEIPTS_LOST)

    def test_settled_tags_continue_after_a_cancelled_message(self) -> None:
        tags = list(range(2, 2001))
        sender = self.open_sender(outbox_name="main", increasing_tags=False)
        connection = sender.connect("agg", [self.address])
        sender.cancel(connection.send(b"x", tag=1), TIMEOUT)
        for tag in tags:
            connection.send(b"x", tag=tag)
        receiver = self.open_receiver(receipts=self.directory / "receipts")
        for _ in tags:
            self.receive_message(receiver).consume()
        sender.close(TIMEOUT)
        sender = self.open_sender(outbox_name="main", increasing_tags=False)
        sender.connect("agg", [self.address])
        settled = self.wait_for_event(sender, EventKind.OUTBOX_BEHIND).settled_tags[0]
        self.assertEqual((settled.through_tag, settled.later_tags), (None, tags))

    def test_acknowledged_loss_does_not_return_to_an_outbox_in_memory(self) -> None:
        sender = self.open_sender(outbox_name="main", explicit_acknowledgement=True)
        sender.connect("agg", [self.address]).send(b"x", tag=1)
        with self.open_receiver() as receiver:
            self.receive_message(receiver).consume()
            self.take_completions(sender)
        with self.open_receiver(receipts=self.directory / "empty") as receiver:
            self.wait_for_event(sender, EventKind.RECEIPTS_LOST)
            sender.acknowledge_reports()
            sender.close(TIMEOUT)
            self.wait_for_event(receiver, EventKind.DISCONNECTED)
        self.open_receiver(receipts=self.directory / "empty")
        kinds = self.list_attach_events(self.open_sender(outbox_name="main"))
        self.assertNotIn(EventKind.RECEIPTS_LOST, kinds)
