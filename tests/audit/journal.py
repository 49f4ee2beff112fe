"""The journal that all processes of an audit run append to, through one pipe."""

import os
import threading
import time
from collections.abc import Callable
from pathlib import Path
from typing import NamedTuple

# Seconds. Bounds a wait that only a loss of progress would exhaust.
PROGRESS_TIMEOUT = 120.0


class Record(NamedTuple):
    """`time` is CLOCK_MONOTONIC in nanoseconds. `pid` is the process that the record is about."""

    time: int
    pid: int
    kind: str
    fields: list[str]


class ProgressError(Exception):
    pass


def parse_record(line: str) -> Record:
    """Any other output, such as a sanitizer's report, becomes a `failure` record."""
    words = line.split()
    if len(words) < 3 or not (words[0] + words[1]).isdigit():
        return Record(0, 0, "failure", words)
    return Record(int(words[0]), int(words[1]), words[2], words[3:])


class Journal:
    def __init__(self, path: Path) -> None:
        self.records: list[Record] = []
        read_descriptor, self.descriptor = os.pipe()
        self._reader = threading.Thread(target=self._read_records, args=(read_descriptor, path))
        self._reader.start()

    def _read_records(self, descriptor: int, path: Path) -> None:
        with open(descriptor, errors="replace") as lines, path.open("w") as output:
            for line in lines:
                output.write(line)
                self.records.append(parse_record(line))

    def write_record(self, pid: int, *fields: object) -> None:
        line = " ".join(map(str, (time.monotonic_ns(), pid, *fields)))
        os.write(self.descriptor, f"{line}\n".encode())

    def wait_for_record(self, index: int, matches: Callable[[Record], bool], goal: str) -> Record:
        """Returns the first matching record from `index` on. `goal` names it in the error."""
        deadline = time.monotonic() + PROGRESS_TIMEOUT
        while time.monotonic() < deadline:
            for record in self.records[index:]:
                index += 1
                if record.kind == "failure":
                    raise ProgressError(f"a process failed before {goal}")
                if matches(record):
                    return record
            time.sleep(0.01)
        raise ProgressError(f"{PROGRESS_TIMEOUT} s passed without {goal}")

    def close(self) -> None:
        """Call it after every process has ended."""
        os.close(self.descriptor)
        self._reader.join()
