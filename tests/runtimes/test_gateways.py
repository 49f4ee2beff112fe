"""The Java and Go examples, through kills, outages, full disks and unusual input."""

import subprocess
import tempfile
from pathlib import Path

import pullwire
from command_case import BIN_DIRECTORY, SOURCE_DIRECTORY, TIMEOUT, Argument, CommandCase, Process
from command_case import wait_until

LIBRARY_DIRECTORY = BIN_DIRECTORY.parent / "src"
LINES = [f"batch {number}\n".encode() for number in range(1, 31)]


class GatewayCase(CommandCase):
    program: list[Argument]

    @classmethod
    def build_program(cls, directory: Path) -> list[Argument]:
        raise NotImplementedError

    @classmethod
    def setUpClass(cls) -> None:
        cls.program = cls.build_program(Path(cls.enterClassContext(tempfile.TemporaryDirectory())))

    def start_gateway(self, redirection: str = "") -> Process:
        shell = ["sh", "-c", f'exec env "$@" {redirection}', "sh"]
        arguments: list[Argument] = [*self.list_pem_files("gw1"), "outbox", "agg", self.address]
        return self.start_program(
            *shell, f"LD_LIBRARY_PATH={LIBRARY_DIRECTORY}", *self.program, *arguments
        )

    def open_receiver(self, receipts: Path | pullwire.InMemory = pullwire.IN_MEMORY) -> None:
        certificate, private_key, authority = self.list_pem_files("agg")
        credentials = pullwire.Credentials.load_files(certificate, private_key, authority)
        self.receiver = self.enterContext(
            pullwire.Receiver(credentials, listen=[self.address], receipts=receipts)
        )
        self.payloads: list[bytes] = []

    def settle_messages(self) -> None:
        while messages := self.receiver.receive_batch(0.02):
            for message in messages:
                self.payloads.append(bytes(message.payload))
                message.reject(1, "") if message.payload == b"invalid" else message.consume()

    def run_gateway(self, content: bytes, status: int, redirection: str = "") -> Process:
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

    def test_each_end_is_killed(self) -> None:
        receiver = self.start_receiver("--directory=inbox")
        first = self.start_gateway()
        first.write_input(b"".join(LINES[:10]))
        first.wait_for_output(self.read_inbox)
        receiver.kill()
        first.write_input(b"".join(LINES[10:20]))
        wait_until(lambda: "last tag 20" in self.run_command("inspect", "outbox").stdout)
        first.kill()

        second = self.start_gateway()
        second.write_input(b"".join(LINES))
        self.start_receiver("--directory=inbox")
        self.assertEqual(second.wait_for_exit(), 0, second.read_errors())
        self.assertCountEqual(self.read_inbox(), LINES)
        outcomes = set((first.read_output() + second.read_output()).splitlines())
        self.assertEqual(outcomes, {f"line {number}: delivered" for number in range(1, 31)})

    def test_lines_keep_their_bytes(self) -> None:
        self.open_receiver()
        lines = [b"M\xfcller;\xa3120", b"a\rb", b"", b"\0\xff", b"c\r"]
        self.run_gateway(b"\n".join(lines) + b"\r\n", 0)
        self.assertEqual(self.payloads, lines)

    def store_backlog(self, content: bytes) -> Process:
        gateway = self.start_gateway()
        gateway.write_input(content)
        expected = f"last tag {len(content.splitlines())}"
        wait_until(lambda: expected in self.run_command("inspect", "outbox").stdout)
        return gateway

    def test_a_backlog_drains_while_the_input_is_idle(self) -> None:
        # The default send buffer holds 65,536 unacknowledged outcomes.
        line_count = 70_000
        gateway = self.store_backlog(b"batch\n" * line_count)
        self.open_receiver()

        def has_all_outcomes() -> bool:
            self.settle_messages()
            return gateway.read_output().count("delivered") == line_count

        gateway.wait_for_output(has_all_outcomes)
        self.assertEqual(gateway.wait_for_exit(), 0)

    def test_an_outcome_that_was_not_printed_comes_again(self) -> None:
        self.open_receiver()
        self.assertIn("cannot write", self.run_gateway(b"invalid\n", 1, ">/dev/full").read_errors())
        self.assertEqual(self.run_gateway(b"invalid\n", 1).read_output(), "line 1: rejected\n")

    def test_a_missing_segment_is_reported(self) -> None:
        content = (b"x" * 50_000 + b"\n") * 600
        self.store_backlog(content).kill()
        min(self.directory.glob("outbox/*.segment")).unlink()
        self.open_receiver()
        self.assertIn("storage_damaged", self.run_gateway(content, 1).read_errors())

    def test_lost_receipts_are_reported(self) -> None:
        self.open_receiver(self.directory / "receipts")
        self.run_gateway(b"a\n", 0)
        self.receiver.close(TIMEOUT)
        self.open_receiver(self.directory / "empty")
        gateway = self.start_gateway()
        gateway.wait_for_error("receipts_lost")
        self.assertEqual(gateway.wait_for_exit(), 1)

    def test_an_unterminated_line_is_left_for_the_next_run(self) -> None:
        self.open_receiver()
        gateway = self.run_gateway(b"pay 100\npay 25", 1)
        self.assertEqual(gateway.read_output(), "line 1: delivered\n")
        self.assertIn("line 2 was not sent: it does not end with a newline", gateway.read_errors())
        self.run_gateway(b"pay 100\npay 250000\n", 0)
        self.assertEqual(self.payloads, [b"pay 100", b"pay 250000"])

    def test_a_line_may_have_the_maximum_message_size(self) -> None:
        self.open_receiver()
        line = b"x" * (4 << 20)
        for excess in (b"x", line):
            gateway = self.run_gateway(line + b"\r\nb\n" + line + excess + b"\nd\n", 1)
            self.assertIn("line 3 was not sent: it exceeds max_message_size", gateway.read_errors())
            self.assertEqual([len(payload) for payload in self.payloads], [len(line), 1])


class JavaTest(GatewayCase):
    @classmethod
    def build_program(cls, directory: Path) -> list[Argument]:
        jna_path = "/usr/share/java/jna.jar"
        source = SOURCE_DIRECTORY / "examples/java/Gateway.java"
        subprocess.run(["javac", "-cp", jna_path, "-d", directory, source], check=True)
        return ["java", "-cp", f"{jna_path}:{directory}", "Gateway"]


class GoTest(GatewayCase):
    @classmethod
    def build_program(cls, directory: Path) -> list[Argument]:
        environment = [
            f"CGO_CFLAGS=-I{SOURCE_DIRECTORY}/include -I{BIN_DIRECTORY.parent}/include",
            f"CGO_LDFLAGS=-L{LIBRARY_DIRECTORY}",
            f"GOCACHE={directory}/cache",
            f"GOPATH={directory}/go",
        ]
        source = SOURCE_DIRECTORY / "examples/go/gateway.go"
        subprocess.run(["env", *environment, "go", "build", source], cwd=directory, check=True)
        return [directory / "gateway"]


del GatewayCase  # Keeps unittest from running the abstract class.
