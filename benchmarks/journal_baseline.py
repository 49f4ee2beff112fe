#!/usr/bin/env python3
"""Prints the latency of an ideal journal: one synced overwrite of a block for each group commit."""

import argparse
import mmap
import os
import random
import statistics
import time
from pathlib import Path

BLOCK_SIZE = 4096
BLOCK_COUNT = 256


def measure_latencies(file: int, rate: float, commit_count: int, seconds: float) -> list[float]:
    """Returns the seconds that each Poisson arrival waits for `commit_count` commits in turn."""
    block = mmap.mmap(-1, BLOCK_SIZE)
    generator = random.Random(1)
    arrival_time = time.monotonic()
    end_time = arrival_time + seconds
    stages: list[list[float]] = [[] for _ in range(commit_count)]
    latencies: list[float] = []
    write_count = 0
    while arrival_time < end_time:
        if not any(stages):
            time.sleep(max(0, arrival_time - time.monotonic()))
        while arrival_time <= time.monotonic():
            stages[0].append(arrival_time)
            arrival_time += generator.expovariate(rate)
        os.pwrite(file, block, write_count % BLOCK_COUNT * BLOCK_SIZE)
        write_count += 1
        commit_time = time.monotonic()
        latencies += [commit_time - start_time for start_time in stages.pop()]
        stages.insert(0, [])
    return latencies


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("path", type=Path, help="A new file on the disk to measure")
    parser.add_argument("--rate", type=float, default=200, help="Messages per second")
    parser.add_argument("--commits", type=int, default=1, help="1 for receipts, 2 for an outbox")
    parser.add_argument("--seconds", type=float, default=20)
    options = parser.parse_args()
    file = os.open(options.path, os.O_WRONLY | os.O_CREAT | os.O_EXCL | os.O_DIRECT | os.O_DSYNC)
    try:
        os.pwrite(file, mmap.mmap(-1, BLOCK_COUNT * BLOCK_SIZE), 0)
        latencies = measure_latencies(file, options.rate, options.commits, options.seconds)
    finally:
        options.path.unlink()
    percentiles = statistics.quantiles(latencies, n=100)
    print(f"p50 {percentiles[49] * 1e3:.1f} ms, p99 {percentiles[98] * 1e3:.1f} ms")


if __name__ == "__main__":
    main()
