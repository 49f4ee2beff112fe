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

    def deliver_to_store_and_backup(self, is_copy_rejected: bool) -> set[EventKind]:
        """An outbox and its copy settle one message in a store and in its earlier backup. Returns
        the events of the outbox at that backup, whose receiver stays open."""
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
                    message = self.receive_message(receiver)
                    if is_copy_rejected and outbox_path == copy:
                        message.reject(1, "the account is closed")
                    else:
                        message.consume()
                    self.take_completions(sender)

        self.receiver = self.open_receiver(receipts=backup)
        return self.list_attach_events(self.open_sender(outbox=outbox))

    def test_receipt_that_a_copy_has_stored_again_is_not_lost(self) -> None:
        self.assertNotIn(EventKind.RECEIPTS_LOST, self.deliver_to_store_and_backup(False))

    def test_loss_is_reported_after_a_copy_has_got_another_verdict(self) -> None:
        self.assertIn(EventKind.RECEIPTS_LOST, self.deliver_to_store_and_backup(True))
        self.wait_for_event(self.receiver, EventKind.RECEIPTS_LOST)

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
