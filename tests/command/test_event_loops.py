"""The Asio example sends to the epoll example."""

from command_case import BIN_DIRECTORY, CommandCase


class EventLoopTest(CommandCase):
    def test_every_message_is_consumed_in_order(self) -> None:
        aggregator = self.start_program(
            BIN_DIRECTORY / "epoll-aggregator", *self.list_pem_files("agg"), "127.0.0.1:0"
        )
        address = aggregator.wait_for_output(aggregator.read_output).split()[-1]
        self.run_program(
            BIN_DIRECTORY / "asio-gateway", *self.list_pem_files("gw1"), "agg", address
        )
        self.assertEqual(aggregator.stop(), 0)
        expected = [f"gw1 tag {tag}: 32768 bytes" for tag in range(1000)]
        self.assertEqual(aggregator.read_output().splitlines()[1:], expected)
