"""The processes of the command's audit, and what can be observed of them."""

import hashlib
import json
import os
import random
import re
import signal
import subprocess
from collections.abc import Iterator, Sequence
from contextlib import suppress
from pathlib import Path
from typing import BinaryIO

from command_case import COMMAND, PRIVATE_ADDRESS, Argument, Record, inject_faults
from command_checker import Observation, Version

# Small parts give a file many steps at which a fault can strike.
PART_SIZE = 32 * 1024
SHIM_FUNCTIONS = ["fsync", "fdatasync", "pwrite", "rename", "renameat2", "unlink", "unlinkat"]
DENIALS = ("not_sent", "not_delivered", "rejected")
PROGRAM = """
line="$PULLWIRE_SENDER/$PULLWIRE_FILE_NAME $(sha256sum | cut -c-64)"
echo "handed $line $PULLWIRE_MESSAGE_ID $PULLWIRE_REDELIVERED" >> program.log
case $(($$ % 29)) in 0) exit 75;; 1) kill -9 $$;; 2) sleep 0.3;; esac
echo "taken $line" >> program.log
"""


def compute_digest(content: bytes) -> str:
    return hashlib.sha256(content).hexdigest()


def read_thread_files(process_id: int, name: str) -> dict[int, str]:
    """Returns the file `name` of /proc for each thread id of the process."""
    texts = {}
    for thread_id in os.listdir(f"/proc/{process_id}/task"):
        with suppress(FileNotFoundError, ProcessLookupError):
            texts[int(thread_id)] = Path(f"/proc/{process_id}/task/{thread_id}/{name}").read_text()
    return texts


def has_stopped(process_id: int) -> bool:
    """Whether the main thread, which starts LeakSanitizer, and each traced thread have stopped."""
    return all(
        re.search("State:\t[TtZX]", status)
        for thread_id, status in read_thread_files(process_id, "status").items()
        if thread_id == process_id or "TracerPid:\t0\n" not in status
    )


class LineReader:
    """Returns each complete line of a growing file once."""

    def __init__(self, path: Path) -> None:
        path.touch()
        self.path = path
        self._offset = 0

    def read_lines(self) -> list[str]:
        with self.path.open("rb") as file:
            file.seek(self._offset)
            text = file.read()
        text = text[: text.rfind(b"\n") + 1]
        self._offset += len(text)
        return text.decode().splitlines()

    def read_records(self) -> Iterator[Record]:
        for line in self.read_lines():
            # A kill can cut a line, which the next process then continues.
            yield json.loads(line[line.rindex('{"event"') :])


class Node:
    """A command that is started again and again, each time in a new process group."""

    def __init__(self, directory: Path, name: str, generator: random.Random) -> None:
        self.directory, self.name, self.generator = directory, name, generator
        self.disk = directory / name
        self.output = LineReader(directory / f"{name}.out")
        self.processes: list[subprocess.Popen[bytes]] = []
        self.injects_faults = True
        self.is_paused = False

    def is_running(self) -> bool:
        return bool(self.processes) and self.processes[-1].poll() is None

    def send_signal(self, number: int) -> None:
        if self.is_running():
            self.is_paused |= number == signal.SIGSTOP
            with suppress(ProcessLookupError):
                os.killpg(self.processes[0].pid, number)

    def try_resume(self) -> bool:
        """Ends a pause. Returns False if the SIGSTOP has not taken effect yet.

        SIGCONT discards every pending SIGSTOP, also one with which LeakSanitizer attaches to a
        thread at exit. That process would never end.
        """
        if self.is_paused and self.is_running():
            process_id = self.processes[-1].pid
            if not has_stopped(process_id):
                # A tracer can have consumed the signal.
                self.send_signal(signal.SIGSTOP)
                return False
            self.send_signal(signal.SIGCONT)
            # A program can get the group's SIGSTOP just before it starts its own session.
            with suppress(FileNotFoundError):
                for child_id in " ".join(
                    read_thread_files(process_id, "children").values()
                ).split():
                    with suppress(ProcessLookupError):
                        if os.getsid(int(child_id)) == int(child_id):
                            os.kill(int(child_id), signal.SIGCONT)
        self.is_paused = False
        return True

    def kill(self) -> None:
        self.send_signal(signal.SIGKILL)
        for process in self.processes:
            process.kill()
            process.wait()

    def draw_fault_rules(self) -> list[str]:
        draw = self.generator
        rules = ["renameat2:0:22"] if draw.random() < 0.25 else []
        action = draw.choice(["kill", "kill_after", "5", "28"])
        rules.append(f"{draw.choice(SHIM_FUNCTIONS)}:{draw.randint(1, 25)}:{action}")
        return rules if self.injects_faults else []

    def start_command(self, arguments: Sequence[Argument], producer: str | None = None) -> None:
        self.kill()
        self.processes = []
        self.is_paused = False
        if producer:
            self.processes.append(
                subprocess.Popen(["sh", "-c", producer], stdout=subprocess.PIPE, process_group=0)
            )
        pipe = self.processes[0].stdout if producer else None
        options = ["--json", f"--credentials=pki/{self.name}", f"--max-message-size={PART_SIZE}"]
        command = [COMMAND, arguments[0], *options, "--drain-timeout=0.5", *arguments[1:]]
        errors = self.directory / f"{self.name}.err"
        with self.output.path.open("a") as stdout, errors.open("a") as stderr:
            process = subprocess.Popen(
                [*inject_faults(*self.draw_fault_rules()), *command],
                cwd=self.directory,
                stdin=pipe or subprocess.DEVNULL,
                stdout=stdout,
                stderr=stderr,
                process_group=self.processes[0].pid if producer else 0,
            )
        self.processes.append(process)
        if pipe:
            pipe.close()


class ReceiverNode(Node):
    def __init__(self, directory: Path, generator: random.Random, runs_program: bool) -> None:
        super().__init__(directory, "agg", generator)
        self.runs_program = runs_program
        self.program_log = LineReader(directory / "program.log")
        # Sizes are unique, so a result line identifies its version.
        self.versions_by_size: dict[int, Version] = {}

    def start(self) -> None:
        program = ["--", "sh", "-c", PROGRAM] if self.runs_program else []
        self.start_command(
            ["receive", f"--listen={PRIVATE_ADDRESS}", "--directory=agg/inbox", *program]
        )

    def collect_observations(self) -> Iterator[Observation]:
        for kind, name, digest, *rest in map(str.split, self.program_log.read_lines()):
            file_id, flag = rest or ("", "0")
            yield Observation(kind, Version(name, digest), file_id, flag == "1")
        if self.runs_program:
            return
        for record in self.output.read_records():
            if record["event"] == "file":
                unknown = Version(record["name"], f"{record['bytes']} bytes")
                version = self.versions_by_size.get(record["bytes"], unknown)
                yield Observation("handed", version, record.get("id", ""), record["redelivered"])
        # Acts as a consumer that moves each file away.
        for path in list(self.disk.glob("inbox/gw*/[!.]*")):
            content = path.read_bytes()
            path.unlink()
            name = f"{path.parent.name}/{path.name}"
            yield Observation("taken", Version(name, compute_digest(content)))


class SenderNode(Node):
    """Produces files, and sends them in one of the modes "watch", "batch" and "pipe"."""

    def __init__(
        self, receiver: ReceiverNode, name: str, mode: str, generator: random.Random
    ) -> None:
        super().__init__(receiver.directory, name, generator)
        self.mode, self.versions_by_size = mode, receiver.versions_by_size
        self.source = self.disk / "source"
        self.source.mkdir(parents=True)
        self.outbox_options = [f"--outbox={name}/outbox"] if generator.random() < 0.5 else []
        self.observations: list[Observation] = []
        # The latest version of each file in `source`.
        self.waiting_files: dict[str, Version] = {}
        # What the running command must have delivered if it exits with 0.
        self.promised_versions: list[Version] = []
        self.open_writer: tuple[BinaryIO, str, bytes] | None = None
        self.file_count = 0

    def draw_file(self) -> tuple[str, bytes]:
        self.file_count += 1
        size = self.generator.randrange(self.generator.choice([1, 4, 30]) * PART_SIZE)
        while size in self.versions_by_size:
            size += 1
        self.versions_by_size[size] = Version("", "")
        return f"f{self.file_count}", self.generator.randbytes(size)

    def record_version(self, name: str, content: bytes) -> Version:
        version = Version(f"{self.name}/{name}", compute_digest(content))
        self.versions_by_size[len(content)] = version
        self.observations.append(Observation("written", version))
        return version

    def finish_writer(self) -> None:
        if self.open_writer:
            file, name, content = self.open_writer
            with suppress(OSError):
                file.write(content[file.tell() :])
            if file.tell() == len(content):
                self.waiting_files[name] = self.record_version(name, content)
                file.close()
                self.open_writer = None

    def produce_file(self) -> None:
        """Renames a file into place, or over a waiting one, or starts to write one in place."""
        if self.mode == "pipe" or len(self.waiting_files) > 8:
            return
        self.finish_writer()
        name, content = self.draw_file()
        choice = self.generator.random()
        temporary = self.disk / "temporary"
        with suppress(OSError):  # The disk may be full.
            if choice < 0.2 and not self.open_writer:
                file = temporary.open("wb", buffering=0)
                file.write(content[: len(content) // 2])
                temporary.rename(self.source / name)
                self.open_writer = (file, name, content)
                return
            if choice < 0.4 and self.waiting_files and self.mode == "watch":
                name = self.generator.choice(sorted(self.waiting_files))
            temporary.write_bytes(content)
            temporary.rename(self.source / name)
            self.waiting_files[name] = self.record_version(name, content)

    def start(self) -> None:
        arguments = ["send", f"--to={PRIVATE_ADDRESS}", "--receiver-name=agg"]
        arguments += [f"--send-buffer={8 * PART_SIZE}", *self.outbox_options]
        self.promised_versions = []
        if self.mode != "watch" and self.outbox_options and self.generator.random() < 0.2:
            self.start_command(arguments)
        elif self.mode == "pipe":
            name, content = self.draw_file()
            self.promised_versions = [self.record_version(name, content)]
            self.kill()
            path = self.directory / f"{self.name}.input"
            path.write_bytes(content)
            half = len(content) // 2
            producer = f"head -c {half} {path}; sleep 0.1; tail -c +{half + 1} {path}"
            self.start_command([*arguments, "-", f"--name={name}"], producer)
        elif self.mode == "batch":
            self.promised_versions = list(self.waiting_files.values())
            self.start_command([*arguments, "--remove", self.source])
        else:
            self.start_command([*arguments, "--remove", "--watch", self.source])

    def collect_claims(self) -> Iterator[Observation]:
        """Call it before the receiver is observed, and record the result after that."""
        has_succeeded = bool(self.processes) and self.processes[-1].poll() == 0
        for record in self.output.read_records():
            if record["event"] != "file" or not record["path"]:
                continue
            if record["outcome"] == "delivered" and record["bytes"] in self.versions_by_size:
                version = self.versions_by_size[record["bytes"]]
                # A file from the outbox counts only the bytes that this run has sent.
                if version.name == f"{self.name}/{record['name']}":
                    yield Observation("confirmed", version)
            elif self.mode == "pipe" and record["outcome"] in DENIALS:
                yield from (Observation("denied", version) for version in self.promised_versions)
        if has_succeeded:
            yield from (Observation("confirmed", version) for version in self.promised_versions)
            self.promised_versions = []
        for name in list(self.waiting_files):
            # During a removal, a file moves to a hidden name and perhaps back.
            if not any(self.has_file(name) for _ in range(3)):
                yield Observation("removed", self.waiting_files.pop(name))

    def has_file(self, name: str) -> bool:
        return not {name, f".pullwire-removing.{name}"}.isdisjoint(os.listdir(self.source))
