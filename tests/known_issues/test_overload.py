"""Known issues of overloaded receivers, in the simulator."""

import csv
from pathlib import Path

from command_case import BIN_DIRECTORY, CommandCase
from expected_failure import check_known_issue

GROUP_CAPACITY_BYTES_PER_SECOND = 26.2e6


class OverloadTest(CommandCase):
    def simulate_scenario(self, name: str, *options: str) -> Path:
        """Returns the output directory."""
        arguments = ["simulate", Path(__file__).with_name(name), "--output", "output", *options]
        self.run_program(BIN_DIRECTORY / "pullwire-lab", *arguments, timeout=None)
        return self.directory / "output"

    def test_backlog_grows_after_member_returns(self) -> None:
        output_directory = self.simulate_scenario("overloaded-group.toml", "--io-threads", "1")
        with (output_directory / "messages.csv").open() as file:
            rows = list(csv.DictReader(file))
        offered_rate, confirmed_rate = (
            sum(int(row["size"]) for row in rows if 15e9 <= int(row[column]) < 30e9) / 15
            for column in ("due_ns", "confirmed_ns")
        )
        check_known_issue(
            confirmed_rate >= 0.98 * min(offered_rate, GROUP_CAPACITY_BYTES_PER_SECOND),
            f"the group confirms {confirmed_rate:.0f} of {offered_rate:.0f} bytes/s",
        )
