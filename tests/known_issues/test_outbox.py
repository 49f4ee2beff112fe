"""Known issues of the directory outbox."""

import pullwire
from command_case import wait_until
from endpoint_case import EndpointCase
from expected_failure import check_known_issue
from test_endpoints import consume_messages, count_pending_messages

MAX_START_COUNT = 1024


class OutboxTest(EndpointCase):
    def test_pending_message_limits_starts(self) -> None:
        credentials, outbox = self.load_credentials("gw1"), self.directory / "outbox"

        def store_message(tag: int) -> None:
            sender = pullwire.Sender(credentials, outbox=outbox)
            try:
                sender.connect("agg", [self.address]).send(b"x", tag=tag, ordered=False)
            finally:
                sender.release_outbox()

        for tag in range(1, MAX_START_COUNT + 1):
            store_message(tag)
        receiver, sender = self.open_receiver(), self.open_sender(outbox=outbox)
        sender.connect("agg", [self.address])
        completed_tags = set()

        def complete_later_messages() -> bool:
            consume_messages(receiver, failing_tag=1)
            for completion in sender.poll_completions(0):
                completed_tags.add(completion.tag)
                completion.acknowledge()
            return len(completed_tags) == MAX_START_COUNT - 1

        wait_until(complete_later_messages)
        self.assertEqual(count_pending_messages(sender), 1)
        sender.release_outbox()
        try:
            store_message(MAX_START_COUNT + 1)
        except pullwire.Error as error:
            self.assertIn("earlier starts", str(error))
            check_known_issue(False, "a send is refused with one pending message")
