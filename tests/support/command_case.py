"""A base class for tests that run the `pullwire` command on loopback."""

import contextlib
import json
import os
import subprocess
import tempfile
import time
import unittest
from collections.abc import Callable, Sequence
from ipaddress import IPv4Address
from pathlib import Path
from typing import Any, TypeVar

T = TypeVar("T")
Argument = str | Path
Record = dict[str, Any]

SOURCE_DIRECTORY = Path(__file__).resolve().parents[2]
BIN_DIRECTORY = Path(os.environ["PULLWIRE_BIN_DIRECTORY"])
COMMAND = BIN_DIRECTORY / "pullwire"
# Bounds a wait that only a bug would exhaust.
TIMEOUT = 60.0
# Only this process uses it. A concurrent test could take an ephemeral port during a restart.
PRIVATE_ADDRESS = f"{IPv4Address('127.128.0.0') + os.getpid()}:7500"


def wait_until(condition: Callable[[], T | None]) -> T:
    deadline = time.monotonic() + TIMEOUT
    while not (result := condition()):
        if time.monotonic() > deadline:
            raise AssertionError(f"the condition was not met in {TIMEOUT} s")
        time.sleep(0.01)
    return result


def inject_faults(*rules: str) -> list[str]:
    """Returns a prefix for the command. See tests/command/fault_shim.c for the rules."""
    return [
        "env",
        f"LD_PRELOAD={BIN_DIRECTORY / 'libfault_shim.so'}",
        f"FAULT_RULES={' '.join(rules)}",
        f"ASAN_OPTIONS={os.environ.get('ASAN_OPTIONS', '')}:verify_asan_link_order=0",
    ]


def read_tree(directory: Path) -> dict[str, bytes]:
    files = (path for path in directory.rglob("*") if path.is_file())
    return {str(path.relative_to(directory)): path.read_bytes() for path in files}


def parse_records(text: str) -> list[Record]:
    return [json.loads(line) for line in text.splitlines(keepends=True) if line.endswith("\n")]


class Process:
    """A running program whose output goes to files."""

    def __init__(self, arguments: Sequence[Argument], directory: Path) -> None:
        output_directory = Path(tempfile.mkdtemp(prefix="process-", dir=directory))
        self._stdout, self._stderr = output_directory / "stdout", output_directory / "stderr"
        with self._stdout.open("w") as stdout, self._stderr.open("w") as stderr:
            self.child = subprocess.Popen(
                arguments, cwd=directory, stdin=subprocess.PIPE, stdout=stdout, stderr=stderr
            )

    def read_output(self) -> str:
        return self._stdout.read_text()

    def read_errors(self) -> str:
        return self._stderr.read_text()

    def find_records(self, event: str) -> list[Record]:
        return [record for record in parse_records(self.read_output()) if record["event"] == event]

    def wait_for_output(self, read: Callable[[], T | None]) -> T:
        def read_unless_ended() -> T | None:
            has_ended = self.child.poll() is not None
            result = read()
            assert result or not has_ended, f"the process ended: {self.read_errors()}"
            return result

        return wait_until(read_unless_ended)

    def wait_for_record(self, event: str) -> Record:
        return self.wait_for_output(lambda: self.find_records(event))[0]

    def wait_for_error(self, text: str) -> None:
        self.wait_for_output(lambda: text in self.read_errors())

    def stop(self) -> int:
        """Sends SIGTERM and returns the exit status."""
        self.child.terminate()
        return self.child.wait(TIMEOUT)

    def write_input(self, content: bytes) -> None:
        assert self.child.stdin
        self.child.stdin.write(content)
        self.child.stdin.flush()

    def wait_for_exit(self) -> int:
        """Closes the standard input, and returns the exit status."""
        assert self.child.stdin
        self.child.stdin.close()
        return self.child.wait(TIMEOUT)

    def kill(self) -> None:
        self.child.kill()
        self.child.wait()
        with contextlib.suppress(BrokenPipeError):
            self.wait_for_exit()
        # A sanitizer's report does not always change the exit status that a test looks at.
        assert "Sanitizer" not in self.read_errors(), self.read_errors()


class CommandCase(unittest.TestCase):
    """Each test gets a working directory with credentials for "gw1", "gw2" and "agg" in pki/."""

    def setUp(self) -> None:
        self.directory = Path(self.enterContext(tempfile.TemporaryDirectory()))
        self.address = PRIVATE_ADDRESS
        self.run_command("cert", "ca")
        self.run_command("cert", "issue", "gw1", "gw2", "agg")

    def list_pem_files(self, name: str) -> list[Path]:
        kinds = ("certificate", "private_key", "authority")
        return [self.directory / "pki" / name / f"{kind}.pem" for kind in kinds]

    def write_file(self, name: str, content: bytes) -> Path:
        path = self.directory / name
        path.parent.mkdir(parents=True, exist_ok=True)
        path.write_bytes(content)
        return path

    def run_program(
        self,
        *arguments: Argument,
        status: int = 0,
        stdin: str = "",
        timeout: float | None = TIMEOUT,
    ) -> subprocess.CompletedProcess[str]:
        result = subprocess.run(
            arguments,
            cwd=self.directory,
            input=stdin,
            capture_output=True,
            text=True,
            timeout=timeout,
        )
        self.assertEqual(result.returncode, status, result.stdout + result.stderr)
        self.assertNotIn("Sanitizer", result.stderr)
        return result

    def run_command(
        self, *arguments: Argument, status: int = 0, stdin: str = ""
    ) -> subprocess.CompletedProcess[str]:
        return self.run_program(COMMAND, *arguments, status=status, stdin=stdin)

    def start_program(self, *arguments: Argument) -> Process:
        process = Process(arguments, self.directory)
        self.addCleanup(process.kill)
        return process

    def start_receiver(self, *arguments: Argument, prefix: Sequence[str] = ()) -> Process:
        options = ["--json", "--credentials=pki/agg", f"--listen={self.address}"]
        process = self.start_program(*prefix, COMMAND, "receive", *options, *arguments)
        process.wait_for_record("listening")
        return process

    def list_sender_options(self, name: str = "gw1") -> list[str]:
        return [f"--credentials=pki/{name}", f"--to={self.address}", "--receiver-name=agg"]

    def start_sender(
        self, *arguments: Argument, name: str = "gw1", prefix: Sequence[str] = ()
    ) -> Process:
        options = self.list_sender_options(name)
        return self.start_program(*prefix, COMMAND, "send", "--json", *options, *arguments)

    def send_files(
        self, *arguments: Argument, status: int = 0, stdin: str = "", name: str = "gw1"
    ) -> list[Record]:
        """Returns a record per file, then the summary."""
        options = [*self.list_sender_options(name), "--json", *arguments]
        return parse_records(self.run_command("send", *options, status=status, stdin=stdin).stdout)
