#!/usr/bin/env python3
"""Runs a command while CPUs lose a quarter of their time in bursts, as in a busy virtual machine.

The CPUs of one --cpus range stop together, so that the kernel cannot move a thread to another.
It needs the privilege to use SCHED_FIFO.
"""

import argparse
import multiprocessing
import os
import random
import subprocess
import sys
import time

BURST_SECONDS = (0.005, 0.020)
MEAN_GAP_SECONDS = 3 * sum(BURST_SECONDS) / 2


def parse_cpu_range(text: str) -> range:
    first, _, last = text.partition("-")
    return range(int(first), int(last or first) + 1)


def occupy_cpu(seed: int, start_time: float, parent_id: int) -> None:
    generator = random.Random(seed)
    end_time = start_time
    while os.getppid() == parent_id:
        begin_time = end_time + generator.expovariate(1 / MEAN_GAP_SECONDS)
        end_time = begin_time + generator.uniform(*BURST_SECONDS)
        time.sleep(max(0.0, begin_time - time.monotonic()))
        while time.monotonic() < end_time:
            pass


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--cpus", type=parse_cpu_range, action="append", required=True)
    parser.add_argument("command", nargs="+")
    arguments = parser.parse_args()
    start_time = time.monotonic()
    for seed, cpus in enumerate(arguments.cpus):
        for cpu in cpus:
            process = multiprocessing.Process(
                target=occupy_cpu, args=(seed, start_time, os.getpid()), daemon=True
            )
            process.start()
            assert process.pid is not None
            os.sched_setaffinity(process.pid, {cpu})
            os.sched_setscheduler(process.pid, os.SCHED_FIFO, os.sched_param(99))
    return subprocess.run(arguments.command, check=False).returncode


if __name__ == "__main__":
    sys.exit(main())
