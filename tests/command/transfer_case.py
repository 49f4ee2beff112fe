"""Shared steps of the tests of `send` and `receive`."""

import fcntl
import os
import subprocess
from collections.abc import Sequence
from pathlib import Path

from command_case import COMMAND, Argument, CommandCase, Process, Record, wait_until

MIB = 2**20
WAIT_FOR_READY = "until test -e ready || ! test -e pki; do sleep 0.02; done"


def list_outcomes(records: list[Record]) -> list[tuple[str, str]]:
    return [(item["path"], item["outcome"]) for item in records if item["event"] == "file"]


def wait_until_stopped(process: Process) -> None:
    wait_until(lambda: "State:\tT" in Path(f"/proc/{process.child.pid}/status").read_text())


def mount_tmpfs(path: str, size: str) -> list[str]:
    """Returns a prefix that runs the command with a private tmpfs on `path`."""
    script = f'mkdir -p {path} && mount -t tmpfs -osize={size} none {path} && exec "$@"'
    return ["unshare", "--map-root-user", "--mount", "sh", "-c", script, "sh"]


class TransferCase(CommandCase):
    def setUp(self) -> None:
        super().setUp()
        self.inbox = self.directory / "inbox/gw1"

    def extract_fixture(self, name: str) -> None:
        self.run_program("tar", "--no-same-owner", "-xf", Path(__file__).parent / "fixtures" / name)

    def start_script(self, script: str, *options: str, prefix: Sequence[str] = ()) -> Process:
        return self.start_receiver(*options, "--", "sh", "-c", script, prefix=prefix)

    def read_lines(self, name: str) -> list[str]:
        path = self.directory / name
        return path.read_text().splitlines() if path.exists() else []

    def list_partial_files(self, receiver: Process) -> list[Path]:
        """Looks through the receiver's own mounts."""
        directory = Path(f"/proc/{receiver.child.pid}/root{self.directory}")
        return list(directory.glob("inbox/.partial/gw1/*"))

    def count_pending_messages(self) -> int:
        """Returns -1 if the outbox cannot be read, as before its creation or while it changes."""
        arguments: list[Argument] = [COMMAND, "inspect", "--export", self.directory / "out"]
        result = subprocess.run(arguments, capture_output=True, text=True)
        if result.returncode != 0:
            return -1
        rows = [line.split(",") for line in result.stdout.splitlines() if ",pending," in line]
        return sum(int(row[3]) - int(row[2]) for row in rows)

    def fill_outbox(self, message_count: int, *arguments: Argument) -> None:
        """Runs `send` without a receiver until the outbox `out` has `message_count` messages."""
        sender = self.start_sender("--outbox=out", "--drain-timeout=0", *arguments)
        wait_until(lambda: self.count_pending_messages() >= message_count)
        self.assertEqual(sender.stop(), 1)

    def start_with_full_stdout(self, *arguments: Argument) -> subprocess.Popen[bytes]:
        read_end, write_end = os.pipe()
        self.addCleanup(os.close, read_end)
        with open(write_end, "wb", buffering=0) as pipe:
            pipe.write(bytes(fcntl.fcntl(pipe, fcntl.F_GETPIPE_SZ)))
            process = subprocess.Popen([COMMAND, *arguments], cwd=self.directory, stdout=pipe)
        self.enterContext(process)
        self.addCleanup(process.kill)
        return process
