"""Compressed messages."""

import pullwire
from endpoint_case import EndpointCase
from pullwire import sql

TEXT = b"<Amt Ccy='EUR'>12.50</Amt>" * 40_000


class CompressionTest(EndpointCase):
    def test_each_codec_sends_fewer_bytes_of_the_same_payload(self) -> None:
        receiver = self.open_receiver()
        for codec in pullwire.Compression:
            sender = self.open_sender(compression=codec)
            sender.connect("agg", [self.address]).send(TEXT)
            message = self.receive_message(receiver)
            self.assertTrue(bytes(message.payload) == TEXT)
            message.consume()
            self.assertEqual([c.outcome for c in self.take_completions(sender)], ["delivered"])
            sent_bytes = sender.get_statistics().connections[0].paths[0].bytes
            self.assertEqual(sent_bytes < len(TEXT) / 2, codec != "none")
            self.close_endpoint(sender)

    def test_unknown_codec_is_refused(self) -> None:
        with self.assertRaisesRegex(ValueError, "'gzip' is not a valid Compression"):
            self.open_sender(compression="gzip")

    def test_sql_consumer_gets_the_original(self) -> None:
        payloads: list[bytes] = []
        consumer = sql.Consumer(
            self.load_credentials("agg"),
            database=sql.Sqlite(self.directory / "ledger.db"),
            listen=[self.address],
            apply=lambda _, messages: payloads.extend(bytes(m.payload) for m in messages),
        )
        self.addCleanup(self.close_endpoint, consumer)
        sender = self.open_sender(compression="zstd")
        sender.connect("agg", [self.address]).send(TEXT)
        self.assertEqual([c.outcome for c in self.take_completions(sender)], ["delivered"])
        self.assertTrue(payloads == [TEXT])
