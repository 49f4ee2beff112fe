"""The states that `inspect --export` and `read_outbox` list."""

import json
import subprocess
import time

import pullwire
from command_case import COMMAND, TIMEOUT, parse_records, wait_until
from endpoint_case import EndpointCase


class InspectTest(EndpointCase):
    def setUp(self) -> None:
        super().setUp()
        self.sender = self.open_sender(outbox=self.directory / "out")
        self.connection = self.sender.connect("agg", [self.address])

    def export_states(self, directory: str) -> list[str]:
        result = self.run_command("inspect", "--export", "--json", directory)
        return [row["state"] for row in parse_records(result.stdout)]

    def export_cancellations(self) -> list[str | None]:
        result = self.run_command("inspect", "--export", "--json", "out")
        return [row["cancellation"] for row in parse_records(result.stdout)]

    def test_receipts_with_a_cancelled_message_are_exported(self) -> None:
        self.connection.send(b"consumed", tag=1)
        receiver = self.open_receiver(receipts=self.directory / "receipts")
        self.receive_message(receiver).consume()
        self.take_completions(self.sender)
        self.connection.send(b"expired", tag=2, expires_at=time.time() - 1)
        self.take_completions(self.sender)
        self.assertEqual(self.export_states("receipts"), ["consumed", "cancelled"])

    def test_cancelled_message_in_an_outbox_is_not_damaged(self) -> None:
        self.sender.cancel(self.connection.send(b"cancelled", tag=1))
        self.connection.send(b"pending", tag=2)
        wait_until(lambda: self.export_cancellations()[0])
        self.assertEqual(self.export_states("out"), ["pending", "pending"])
        self.assertEqual(self.export_cancellations(), ["requested", None])

    def test_export_omits_messages_that_are_delivered_while_it_runs(self) -> None:
        message_count = 1500
        for tag in range(1, message_count + 1):
            self.connection.send(bytes(16384), tag=tag)
        arguments = [COMMAND, "inspect", "--export", "--json", self.directory / "out"]
        with subprocess.Popen(
            list(map(str, arguments)), stdout=subprocess.PIPE, pipesize=4096
        ) as export:
            assert export.stdout
            # The export now blocks on the full pipe.
            lines = [export.stdout.readline()]
            receiver = self.open_receiver()
            for _ in range(message_count):
                self.receive_message(receiver).consume()
            self.take_completions(self.sender)
            wait_until(lambda: not list(self.directory.glob("out/*.segment")))
            lines += export.stdout.readlines()
            self.assertEqual(export.wait(TIMEOUT), 0)
        states = [json.loads(line)["state"] for line in lines]
        # An outcome has a row until its acknowledgement is synced.
        self.assertEqual(set(states) - {"delivered"}, {"pending"})
        self.assertLess(states.count("pending"), message_count)

    def test_export_lists_the_messages_of_a_missing_segment_as_damaged(self) -> None:
        for tag in range(1, 25):
            self.connection.send(bytes(1 << 20), tag=tag)
        min(self.directory.glob("out/*.segment")).unlink()
        states = self.export_states("out")
        self.assertEqual((len(states), states[0], states[-1]), (24, "damaged", "pending"))

    def test_expired_message_is_listed_as_expired(self) -> None:
        self.sender.close(TIMEOUT)
        sender = self.open_sender(outbox=self.directory / "out")
        connection = sender.connect("agg", [self.address])
        expiry_time = time.time() + 1
        connection.send(b"expired", tag=1, expires_at=expiry_time)
        connection.send(b"pending", tag=2, expires_at=expiry_time + 3600)
        self.close_endpoint(sender)
        wait_until(lambda: time.time() > expiry_time + 0.01)
        entries = self.open_sender(outbox=self.directory / "out").read_outbox("agg")
        self.assertEqual([entry.payload for entry in entries], [None, b"pending"])
        self.assertIs(entries[0].cancellation, pullwire.Cancellation.EXPIRED)
        self.assertEqual(self.export_states("out"), ["pending", "pending"])
        self.assertEqual(self.export_cancellations(), ["expired", None])
