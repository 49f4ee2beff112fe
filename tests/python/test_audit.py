"""The audit log, between the Python package and the command."""

import pullwire
from command_case import TIMEOUT, parse_records, wait_until
from endpoint_case import EndpointCase


class AuditTest(EndpointCase):
    def test_inspect_finds_a_tag_and_reports_the_gap_of_a_kill(self) -> None:
        arguments = ["--directory=inbox", "--audit=received", "--audit-max-size=1MiB"]
        receiver = self.start_receiver(*arguments)
        sender = self.open_sender(audit=pullwire.AuditOptions(self.directory / "sent"))
        connection = sender.connect("agg", [self.address])
        connection.send(b"other", tag=1)
        message_id = connection.send(b"batch", tag=4711)
        self.take_completions(sender)
        sender.close(TIMEOUT)
        [record], gaps = pullwire.read_audit_log(self.directory / "sent", "gw1", 4711)
        self.assertEqual((record.id, record.size, gaps), (message_id, 5, []))

        wait_until(lambda: pullwire.read_audit_log(self.directory / "received", tag=4711)[0])
        receiver.kill()
        self.assertEqual(self.start_receiver(*arguments).stop(), 0)
        query = ["inspect", "received", "--sender=gw1", "--tag=4711"]
        found, gap, summary = parse_records(self.run_command(*query, "--json").stdout)
        self.assertEqual((found["outcome"], found["sequence"]), ("delivered", message_id.sequence))
        self.assertEqual((gap["cause"], summary["matching_records"]), ("crash", 1))
        self.assertRegex(
            self.run_command(*query).stdout,
            "gw1 to agg, tag 4711: delivered; 5 bytes.*\nrecords may be missing after .* until",
        )
        self.assertIn("not an integer", self.run_command(*query[:2], "--tag=x", status=2).stderr)
        result = self.run_command("inspect", "inbox", "--tag=1", status=2)
        self.assertIn("need an audit log", result.stderr)

    def test_send_command_and_python_receiver_record_the_same_message(self) -> None:
        receiver = self.open_receiver(audit=pullwire.AuditOptions(self.directory / "received"))
        sender = self.start_sender("--audit=sent", self.write_file("batch", b"content"))
        self.receive_message(receiver).reject(9, "refused")
        self.assertEqual(sender.wait_for_exit(), 1)
        receiver.close(TIMEOUT)
        [received], gaps = pullwire.read_audit_log(self.directory / "received")
        sent, _ = parse_records(self.run_command("inspect", "sent", "--export", "--json").stdout)
        self.assertEqual((sent["tag"], sent["rejection_code"], gaps), (received.tag, 9, []))
