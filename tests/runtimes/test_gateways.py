"""The Go and Java gateways, through kills, outages, full disks and unusual input."""

from pathlib import Path

import pullwire
from command_case import TIMEOUT, CommandCase, Process, wait_until
from example_programs import make_command

LINES = [f"{number} batch\n".encode() for number in range(1, 31)]


class GatewayCase(CommandCase):
    language: str

    def start_gateway(self, redirection: str = "") -> Process:
        shell = ["sh", "-c", f'exec "$@" {redirection}', "sh"]
        command = make_command(self.language, "gateway")
        return self.start_program(*shell, *command, "pki/gw1", "outbox", f"agg={self.address}")

    def load_credentials(self, name: str) -> pullwire.Credentials:
        return pullwire.Credentials.load_files(*self.list_pem_files(name))

    def open_receiver(self, receipts: Path | pullwire.InMemory = pullwire.IN_MEMORY) -> None:
        self.receiver = self.enterContext(
            pullwire.Receiver(
                self.load_credentials("agg"), listen=[self.address], receipts=receipts
            )
        )
        self.payloads: list[bytes] = []

    def settle_messages(self) -> None:
        while messages := self.receiver.receive_batch(0.02):
            for message in messages:
                self.payloads.append(bytes(message.payload))
                message.reject(1, "") if message.payload == b"1 invalid" else message.consume()

    def run_gateway(self, content: bytes, status: int = 0, redirection: str = "") -> Process:
        self.write_file("input", content)
        gateway = self.start_gateway(f"<input {redirection}")

        def has_ended() -> bool:
            self.settle_messages()
            return gateway.child.poll() is not None

        wait_until(has_ended)
        self.assertEqual(gateway.child.wait(TIMEOUT), status, gateway.read_errors())
        return gateway

    def read_inbox(self) -> list[bytes]:
        paths = (self.directory / "inbox/gw1").glob("[!.]*")
        return [path.read_bytes() + b"\n" for path in paths]

    def wait_for_stored_tag(self, tag: int) -> None:
        wait_until(lambda: f"last tag {tag}" in self.run_command("inspect", "outbox").stdout)

    def test_each_end_is_killed(self) -> None:
        receiver = self.start_receiver("--directory=inbox")
        first = self.start_gateway()
        first.write_input(b"".join(LINES[:10]))
        first.wait_for_output(self.read_inbox)
        receiver.kill()
        first.write_input(b"".join(LINES[10:20]))
        self.wait_for_stored_tag(20)
        first.kill()

        second = self.start_gateway()
        second.write_input(b"".join(LINES))
        self.start_receiver("--directory=inbox")
        self.assertEqual(second.wait_for_exit(), 0, second.read_errors())
        self.assertCountEqual(self.read_inbox(), LINES)
        outcomes = set((first.read_output() + second.read_output()).splitlines())
        self.assertEqual(outcomes, {f"{number} delivered" for number in range(1, 31)})

    def test_lines_keep_their_bytes(self) -> None:
        self.open_receiver()
        lines = [b"1 M\xfcller;\xa3120", b"1 a\rb", b"1 ", b"1 \0\xff", b"1 c\r"]
        self.run_gateway(b"\n".join(lines) + b"\n")
        self.assertEqual(self.payloads, lines)

    def test_a_backlog_drains_while_the_input_is_idle(self) -> None:
        # The default send buffer holds 65,536 unacknowledged outcomes.
        line_count = 70_000
        # The gateway would sync each line by itself.
        sender = pullwire.Sender(self.load_credentials("gw1"), outbox=self.directory / "outbox")
        seeds = [pullwire.ReceiverAddress("agg", [self.address])]
        group = sender.connect_group("ledger", seeds, lane_count=8)
        for tag in range(1, line_count):
            wait_until(lambda: group.try_send(b"1 batch", tag=tag, key=1))
        group.send(b"1 batch", tag=line_count, key=1)
        sender.release_outbox()
        gateway = self.start_gateway()
        self.open_receiver()

        def has_all_outcomes() -> bool:
            self.settle_messages()
            return gateway.read_output().count("delivered") == line_count

        gateway.wait_for_output(has_all_outcomes)
        self.assertEqual(gateway.wait_for_exit(), 0)

    def test_an_outcome_that_was_not_printed_comes_again(self) -> None:
        self.open_receiver()
        self.assertIn(
            "cannot write", self.run_gateway(b"1 invalid\n", 1, ">/dev/full").read_errors()
        )
        self.assertEqual(self.run_gateway(b"1 invalid\n", 1).read_output(), "1 rejected\n")
        self.assertEqual(self.run_gateway(b"1 invalid\n").read_output(), "")

    def test_a_missing_segment_is_reported(self) -> None:
        content = (b"1 " + b"x" * 50_000 + b"\n") * 600
        gateway = self.start_gateway()
        gateway.write_input(content)
        self.wait_for_stored_tag(600)
        gateway.kill()
        min(self.directory.glob("outbox/*.segment")).unlink()
        self.open_receiver()
        gateway = self.run_gateway(content, 1)
        self.assertIn("storage_damaged", gateway.read_errors())
        self.assertIn(len(self.payloads), range(1, 600))
        self.assertEqual(gateway.read_output().count(" delivered"), len(self.payloads))

    def test_lost_receipts_are_reported(self) -> None:
        self.open_receiver(self.directory / "receipts")
        self.run_gateway(b"1 a\n")
        self.receiver.close(TIMEOUT)
        self.open_receiver(self.directory / "empty")
        gateway = self.start_gateway()
        gateway.wait_for_error("receipts_lost")
        self.assertEqual(gateway.wait_for_exit(), 1, gateway.read_errors())

    def test_a_report_that_was_not_printed_comes_again(self) -> None:
        self.open_receiver(self.directory / "receipts")
        self.run_gateway(b"1 a\n")
        self.receiver.close(TIMEOUT)
        self.open_receiver()
        self.run_gateway(b"1 a\n1 b\n", 1, "2>/dev/full")
        self.assertIn("receipts_lost", self.run_gateway(b"1 a\n1 b\n1 c\n", 1).read_errors())

    def test_a_read_error_is_reported(self) -> None:
        self.open_receiver()
        self.assertIn("line 1 was not sent", self.run_gateway(b"", 1, "0>/dev/null").read_errors())

    def test_a_line_without_an_account_is_named(self) -> None:
        self.open_receiver()
        gateway = self.run_gateway(b"1 a\npay\n1 c\n", 1)
        self.assertIn("line 2 was not sent", gateway.read_errors())
        self.assertEqual(gateway.read_output(), "1 delivered\n")

    def test_an_unterminated_line_is_left_for_the_next_run(self) -> None:
        self.open_receiver()
        gateway = self.run_gateway(b"1 pay 100\n1 pay 25", 1)
        self.assertEqual(gateway.read_output(), "1 delivered\n")
        self.assertIn("line 2 was not sent: it does not end with a newline", gateway.read_errors())
        self.run_gateway(b"1 pay 100\n1 pay 250000\n")
        self.assertEqual(self.payloads, [b"1 pay 100", b"1 pay 250000"])

    def test_a_line_may_have_the_maximum_message_size(self) -> None:
        self.open_receiver()
        line = b"1 ".ljust(4 << 20, b"x")
        gateway = self.run_gateway(line + b"\n1 b\n" + line + b"x\n1 d\n", 1)
        self.assertRegex(gateway.read_errors(), "line 3 was not sent: .*max_message_size")
        self.assertEqual([len(payload) for payload in self.payloads], [len(line), 3])


class JavaTest(GatewayCase):
    language = "java"


class GoTest(GatewayCase):
    language = "go"


del GatewayCase  # Keeps unittest from running the abstract class.
