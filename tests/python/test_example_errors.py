"""The examples with stores in memory, when their output fails or a line is not delivered."""

import sys

from command_case import BIN_DIRECTORY, SOURCE_DIRECTORY, TIMEOUT, Argument, Process
from endpoint_case import EndpointCase

PYTHON_EXAMPLES = SOURCE_DIRECTORY / "examples/python"
GATEWAYS: list[list[Argument]] = [
    [BIN_DIRECTORY / "example-gateway"],
    [sys.executable, PYTHON_EXAMPLES / "line_gateway.py"],
]


class ExampleErrorTest(EndpointCase):
    def start_gateway(self, program: list[Argument], content: bytes, output: str = "") -> Process:
        self.write_file("input", content)
        shell = ["sh", "-c", f'exec "$@" <input {output}', "sh"]
        return self.start_program(
            *shell, *program, *self.list_pem_files("gw1"), "agg", self.address
        )

    def check_nothing_is_confirmed(self, script: str, *program: Argument) -> None:
        aggregator = self.start_program(
            "sh", "-c", script, "sh", *program, *self.list_pem_files("agg"), self.address
        )
        sender = self.open_sender()
        sender.connect("agg", [self.address]).send(b"batch")
        self.assertEqual(aggregator.child.wait(TIMEOUT), 1)
        self.assertEqual(sender.poll_completions(0), [])

    def test_epoll_aggregator_with_line_buffered_output_on_a_full_disk(self) -> None:
        script = 'exec stdbuf -oL "$@" >/dev/full'
        self.check_nothing_is_confirmed(script, BIN_DIRECTORY / "epoll-aggregator")

    def test_asyncio_aggregator_with_closed_output(self) -> None:
        program = PYTHON_EXAMPLES / "asyncio_aggregator.py"
        self.check_nothing_is_confirmed('exec "$@" >&-', sys.executable, program)

    def test_gateways_fail_after_a_rejection_or_a_failed_print(self) -> None:
        receiver = self.open_receiver()
        for program in GATEWAYS:
            with self.subTest(program):
                gateway = self.start_gateway(program, b"a\n")
                self.receive_message(receiver).reject(1, "")
                self.assertEqual(gateway.wait_for_exit(), 1)
                gateway = self.start_gateway(program, b"a\n", ">/dev/full")
                self.receive_message(receiver).consume()
                self.assertNotEqual(gateway.wait_for_exit(), 0)

    def test_gateways_print_the_outcomes_before_an_oversized_line(self) -> None:
        self.start_receiver("--directory=inbox")
        for program in GATEWAYS:
            with self.subTest(program):
                gateway = self.start_gateway(program, b"a\n" + bytes(5 << 20))
                self.assertEqual(gateway.wait_for_exit(), 1)
                self.assertRegex(gateway.read_output(), r"^line 1: \w+\n$")
