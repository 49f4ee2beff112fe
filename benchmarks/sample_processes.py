#!/usr/bin/env python3
"""Prints a CSV of the memory and descriptors of a lab run's processes until the run ends.

Memory is anonymous RSS, which leaves out the memory-mapped records of the lab.
"""

import argparse
import time
from collections import defaultdict
from pathlib import Path


def read_process(pid: str) -> tuple[str, int, int]:
    """Returns the role, the anonymous RSS in KiB and the descriptor count of process `pid`."""
    directory = Path("/proc", pid)
    arguments = (directory / "cmdline").read_text().split("\0")
    role = arguments[1]
    if role == "aggregator":
        role += next(text for text in arguments if text.startswith("--index=")).split("=")[1]
    rss_kib = int((directory / "status").read_text().split("RssAnon:")[1].split()[0])
    return role, rss_kib, len(list((directory / "fd").iterdir()))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("pid", type=int, help="the process id of `pullwire-lab run`")
    parser.add_argument("--interval", type=float, default=10, help="seconds between samples")
    options = parser.parse_args()
    children = Path(f"/proc/{options.pid}/task/{options.pid}/children")
    start_time = time.monotonic()
    print("time_s,role,process_count,mean_rss_kib,max_rss_kib,max_descriptor_count")
    while children.exists():
        samples = defaultdict(list)
        for pid in children.read_text().split():
            try:
                role, rss_kib, descriptor_count = read_process(pid)
            except (OSError, IndexError):
                continue  # The process has exited.
            samples[role].append((rss_kib, descriptor_count))
        for role, values in sorted(samples.items()):
            sizes, descriptor_counts = zip(*values)
            print(
                f"{time.monotonic() - start_time:.0f},{role},{len(sizes)},"
                f"{sum(sizes) // len(sizes)},{max(sizes)},{max(descriptor_counts)}",
                flush=True,
            )
        time.sleep(options.interval)


if __name__ == "__main__":
    main()
