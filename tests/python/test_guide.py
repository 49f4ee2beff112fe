"""Part 1 of docs/guide.md, and the aggregator of docs/bindings.md."""

import os
import re
import signal
import sys
from typing import Any

import postgres_server
import pullwire
from command_case import TIMEOUT
from endpoint_case import EndpointCase
from manual_case import ManualCase, read_code_blocks, replace_addresses

PAGE = "docs/guide.md"


class GuideTest(ManualCase):
    def test_gateway_continues_after_its_member_is_killed(self) -> None:
        cluster = self.start_cluster(read_code_blocks(PAGE, "Start a cluster")[1])
        (program,) = read_code_blocks(PAGE, "Write a gateway", "python")
        (self.directory / "gateway.py").write_text(replace_addresses(program))
        block = read_code_blocks(PAGE, "Write a gateway")[1]
        block = block.replace("venv/bin/python", sys.executable)
        block = block.replace("psql", "env -u LD_PRELOAD psql")

        member_name = re.findall(r"agg\d.example", self.run_block(block))[0]
        (pid,) = re.findall(rf"{member_name} at .*process (\d+)", cluster.read_output())
        os.kill(int(pid), signal.SIGKILL)
        output = self.run_block(block)

        delivered_tags = sorted(map(int, re.findall(r"(\d+) DELIVERED", output)))
        self.assertEqual(delivered_tags, list(range(11, 21)))
        stored_numbers = sorted(map(int, re.findall(r"payment (\d+)", output)))
        self.assertEqual(stored_numbers, list(range(1, 21)))


class AggregatorExampleTest(EndpointCase):
    def test_message_becomes_a_row(self) -> None:
        self.enterContext(postgres_server.run_server())
        (program,) = read_code_blocks("docs/bindings.md", "An exactly-once aggregator", "python")
        program = re.sub(r"[\w.]+:7400", self.address, program)
        variables: dict[str, Any] = {
            "pullwire": pullwire,
            "credentials": self.load_credentials("agg"),
        }
        exec(program.replace("dbname=ledger", postgres_server.URL), variables)
        try:
            sender = self.open_sender()
            sender.connect("agg", [self.address]).send(b"a", tag=7)
            sender.flush(TIMEOUT)
        finally:
            variables["consumer"].close(TIMEOUT)
        rows = postgres_server.query_rows("SELECT * FROM batches")
        self.assertEqual(rows, [["gw1", "7", r"\x61"]])
