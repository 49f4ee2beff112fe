"""What a closed endpoint still holds and returns."""

import pullwire
from command_case import TIMEOUT
from endpoint_case import EndpointCase


class CloseTest(EndpointCase):
    def test_a_closed_receiver_frees_its_directory_and_ends_the_loop(self) -> None:
        with self.open_receiver(receipts=self.directory / "receipts") as receiver:
            pass
        self.assertRaises(pullwire.Closed, receiver.receive_batch)
        self.open_receiver(receipts=self.directory / "receipts")

    def test_a_closed_sender_returns_its_completions_and_ends_the_loop(self) -> None:
        receiver = self.open_receiver(server_id=255)
        sender = self.open_sender()
        sender.connect("agg", [self.address]).send(b"x", tag=4)
        self.receive_message(receiver).consume()
        sender.close(TIMEOUT)
        self.assertEqual([completion.tag for completion in sender.poll_completions()], [4])
        self.assertEqual(sender.poll_completions(0), [])
        self.assertRaises(pullwire.Closed, sender.poll_completions)

    def test_a_closed_sender_frees_its_directory(self) -> None:
        receiver = self.open_receiver()
        outbox = self.directory / "outbox"
        with self.open_sender(outbox=outbox) as first:
            first.connect("agg", [self.address]).send(b"x", tag=4)
            self.receive_message(receiver).consume()
        # The outcome was not acknowledged, so it comes again.
        with self.open_sender(outbox=outbox) as second:
            second.connect("agg", [self.address])
            self.assertEqual([completion.tag for completion in self.take_completions(second)], [4])
        self.run_program("flock", "--nonblock", outbox, "true")
