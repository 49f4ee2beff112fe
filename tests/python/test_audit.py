"""The audit log, between the Python package and the command."""

import pullwire
from command_case import TIMEOUT, parse_records, wait_until
from endpoint_case import EndpointCase


class AuditTest(EndpointCase):
    def assert_only_run_covers(
        self, record: pullwire.AuditRecord, gaps: list[pullwire.AuditGap]
    ) -> None:
        """Checks that `gaps` are the time before and after one run, which includes `record`."""
        before, after = gaps
        self.assertEqual((before.cause, before.begin_time), ("closed", None))
        self.assertEqual((after.cause, after.end_time), ("closed", None))
        times = [before.end_time or 0, record.end_time, after.begin_time or 0]
        self.assertEqual(times, sorted(times))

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
        self.assertEqual((record.id, record.size), (message_id, 5))
        self.assert_only_run_covers(record, gaps)

        wait_until(lambda: pullwire.read_audit_log(self.directory / "received", tag=4711)[0])
        receiver.kill()
        self.assertEqual(self.start_receiver(*arguments).stop(), 0)
        query = ["inspect", "received", "--sender=gw1", "--tag=4711"]
        found, *gap_records, summary = parse_records(self.run_command(*query, "--json").stdout)
        self.assertEqual((found["outcome"], found["sequence"]), ("delivered", message_id.sequence))
        self.assertEqual([gap["cause"] for gap in gap_records], ["closed", "crash", "closed"])
        self.assertEqual(summary["matching_records"], 1)
        self.assertRegex(
            self.run_command(*query).stdout,
            "gw1 to agg, tag 4711: delivered; 5 bytes.*\n"
            "records may be missing until .*: this log was not open\n"
            "records may be missing after .* until .*: the process ended without closing the log",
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
        sent, *_ = parse_records(self.run_command("inspect", "sent", "--export", "--json").stdout)
        self.assertEqual((sent["tag"], sent["rejection_code"]), (received.tag, 9))
        self.assert_only_run_covers(received, gaps)
