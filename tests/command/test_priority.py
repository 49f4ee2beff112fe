"""`send --priority`."""

from transfer_case import TransferCase


class PriorityTest(TransferCase):
    def test_outbox_is_resumed_only_with_its_priority(self) -> None:
        path = self.write_file("urgent", b"x" * 3_000_000)
        self.fill_outbox(3, path, "--priority=high")
        self.start_receiver("--directory=inbox")
        sender = self.start_sender(path, "--outbox=out")
        sender.wait_for_error("drain them with --priority high")
        self.assertEqual(sender.wait_for_exit(), 2)

        summary = self.send_files(path, "--outbox=out", "--priority=high")[-1]
        self.assertEqual((summary["delivered_files"], summary["recovered_messages"]), (1, 3))
        self.assertEqual((self.inbox / "urgent").stat().st_size, 3_000_000)
        self.send_files(self.write_file("normal", b"y"), "--outbox=out")
