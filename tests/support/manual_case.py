"""Reads and runs the commands of the manual."""

import os
import re
import tempfile
import textwrap
import unittest
from pathlib import Path

from command_case import BIN_DIRECTORY, PRIVATE_ADDRESS, SOURCE_DIRECTORY, Process

HOST = PRIVATE_ADDRESS.partition(":")[0]


def read_code_blocks(page: str, heading: str, language: str = "sh") -> list[str]:
    """Returns the blocks in `language` between `heading` and the next heading of `page`."""
    text = (SOURCE_DIRECTORY / page).read_text()
    section = re.split(r"^##+ ", text.split(f"# {heading}\n")[1], flags=re.MULTILINE)[0]
    blocks = re.findall(rf"```{language}\n(.*?)```", section, re.DOTALL)
    return [textwrap.dedent(block) for block in blocks]


def replace_addresses(text: str) -> str:
    """Avoids the default ports too, which another program may have bound on every address."""
    text = text.replace("127.0.0.1:74", f"{HOST}:75")
    return re.sub(r"agg(\d)\.example:7400", rf"{HOST}:750\1", text)


class ManualCase(unittest.TestCase):
    """Runs shell blocks in an empty directory, with this process's address for all hosts."""

    def setUp(self) -> None:
        self.directory = Path(self.enterContext(tempfile.TemporaryDirectory()))

    def start_block(self, block: str, **variables: str) -> Process:
        """A block of one command replaces its shell, so that it gets the signals."""
        block = replace_addresses(block)
        variables["PATH"] = f"{BIN_DIRECTORY}:{os.environ['PATH']}"
        assignments = [f"{name}={value}" for name, value in variables.items()]
        prefix = "exec " if len(block.replace("\\\n", "").splitlines()) == 1 else ""
        command = ["env", *assignments, "bash", "-eo", "pipefail", "-c", prefix + block]
        process = Process(command, self.directory)
        self.addCleanup(process.kill)
        return process

    def run_block(self, block: str, **variables: str) -> str:
        """Returns the standard output."""
        process = self.start_block(block, **variables)
        self.assertEqual(process.wait_for_exit(), 0, process.read_output() + process.read_errors())
        return process.read_output()

    def start_cluster(self, block: str) -> Process:
        # PostgreSQL hangs at its start if a sanitizer's runtime is preloaded.
        cluster = self.start_block(f"env -u LD_PRELOAD {block.strip()} --listen {HOST}:7500")
        self.addCleanup(cluster.stop)
        cluster.wait_for_output(lambda: "is ready" in cluster.read_output())
        return cluster
