"""Known issues of `pullwire send` with an aggregator that uses the library."""

from command_case import TIMEOUT, wait_until
from endpoint_case import EndpointCase
from expected_failure import check_known_issue
from transfer_case import TransferCase


class FileAggregatorTest(TransferCase, EndpointCase):
    def test_unknown_file_repeats_unflagged(self) -> None:
        arguments = [self.write_file("x", b"content"), "--outbox=out"]
        crashing_receiver = self.start_script("kill -9 $PPID", "--directory=inbox")
        sender = self.start_sender(*arguments)
        crashing_receiver.child.wait(TIMEOUT)
        sender.kill()
        # This run cancels the message, whose outcome will be `unknown`.
        self.send_files(*arguments, "--expire-after=1ms", "--timeout=1s", status=1)
        receiver = self.open_receiver(receipts=self.directory / "inbox/.receipts")
        sender = self.start_sender(*arguments)
        flags = []

        def consume_and_check_exit() -> bool:
            receiver.poll_events()
            while message := receiver.receive(0.01):
                if bytes(message.payload).endswith(b"content"):
                    flags.append(message.redelivered)
                message.consume()
            return sender.child.poll() is not None

        wait_until(consume_and_check_exit)
        self.assertTrue(flags or "unknown" in sender.read_output())
        check_known_issue(all(flags), "the file comes again without a flag")
