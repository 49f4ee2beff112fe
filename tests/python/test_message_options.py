"""Replies, cancellation, expiry and headers."""

import time

import pullwire
from endpoint_case import EndpointCase


class MessageOptionsTest(EndpointCase):
    def test_headers_reply_cancellation_and_expiry(self) -> None:
        receiver, sender = self.open_receiver(known_headers=["schema"]), self.open_sender()
        connection = sender.connect("agg", [self.address])
        headers = [pullwire.Header("schema", "2", must_understand=True)]
        connection.send(b"a", tag=1, headers=headers, expires_at=time.time() + 3600)
        message = self.receive_message(receiver)
        self.assertEqual((bytes(message.payload), message.headers), (b"a", headers))
        with self.assertRaisesRegex(pullwire.Error, "reply has 1025 bytes"):
            message.consume(bytes(1025))
        message.consume(b"\0\xff")
        with self.assertRaisesRegex(ValueError, "expires_at is nan"):
            connection.send(b"", expires_at=float("nan"))
        connection.try_send(b"b", tag=2, expires_at=time.time())
        sender.cancel(connection.send(b"c", tag=3))
        self.assertCountEqual(
            [(c.tag, c.outcome, c.cancellation, c.reply) for c in self.take_completions(sender)],
            [
                (1, "delivered", "none", b"\0\xff"),
                (2, "not_delivered", "expired", b""),
                (3, "not_delivered", "requested", b""),
            ],
        )
