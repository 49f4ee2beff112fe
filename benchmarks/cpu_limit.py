"""Confines some of a command's descendants to a share of one CPU.

It needs the privilege to use SCHED_FIFO.
"""

import multiprocessing
import os
import subprocess
import time
from collections.abc import Iterator
from contextlib import suppress
from pathlib import Path

PERIOD_SECONDS = 0.002
POLL_SECONDS = 0.25


def occupy_cpu(cpu: int, free_share: float, parent_id: int) -> None:
    os.sched_setaffinity(0, {cpu})
    os.sched_setscheduler(0, os.SCHED_FIFO, os.sched_param(99))
    while os.getppid() == parent_id:
        sleep_time = time.monotonic()
        time.sleep(PERIOD_SECONDS * free_share)
        end_time = sleep_time + (time.monotonic() - sleep_time) / free_share
        while time.monotonic() < min(end_time, sleep_time + 10 * PERIOD_SECONDS):
            pass


def list_descendants(process_id: int) -> Iterator[int]:
    for path in Path(f"/proc/{process_id}/task").glob("*/children"):
        for child_id in map(int, path.read_text().split()):
            yield child_id
            yield from list_descendants(child_id)


def pin_descendants(process_id: int, command_text: str, cpu: int) -> int:
    """Returns the number of descendants whose first two arguments contain `command_text`."""
    pinned_count = 0
    # A process or a thread may exit at any time. The next call repeats the search.
    with suppress(FileNotFoundError, ProcessLookupError):
        for child_id in list_descendants(process_id):
            arguments = Path(f"/proc/{child_id}/cmdline").read_text().split("\0")
            if command_text in " ".join(arguments[:2]):
                pinned_count += 1
                for thread_id in os.listdir(f"/proc/{child_id}/task"):
                    os.sched_setaffinity(int(thread_id), {cpu})
    return pinned_count


def run_with_cpu_limit(command: list[str], command_text: str, cpu_share: float) -> None:
    """Runs `command`, and gives its descendants with `command_text` `cpu_share` of one CPU."""
    *other_cpus, cpu = sorted(os.sched_getaffinity(0))
    competitor = multiprocessing.Process(target=occupy_cpu, args=(cpu, cpu_share, os.getpid()))
    competitor.start()
    max_pinned_count = 0
    try:
        cpu_list = ",".join(map(str, other_cpus))
        with subprocess.Popen(
            ["taskset", "-c", cpu_list, *command], stdout=subprocess.DEVNULL
        ) as process:
            while process.poll() is None:
                pinned_count = pin_descendants(process.pid, command_text, cpu)
                max_pinned_count = max(max_pinned_count, pinned_count)
                time.sleep(POLL_SECONDS)
        if max_pinned_count == 0 or not competitor.is_alive():
            raise RuntimeError(f"no process with {command_text!r} was limited to CPU {cpu}")
    finally:
        competitor.kill()
