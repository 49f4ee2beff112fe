#!/usr/bin/env python3
"""Prints, as JSON, where this machine's time went during one interval of a run."""

import argparse
import json
import os
import subprocess
import time
from collections import Counter
from pathlib import Path

CPU_STATES = ["user", "nice", "system", "idle", "iowait", "irq", "softirq", "steal"]
TICK_SECONDS = 1 / os.sysconf("SC_CLK_TCK")
WAIT_QUERY = """SELECT state || ' ' || coalesce(wait_event, 'CPU') FROM pg_stat_activity
    WHERE backend_type = 'client backend' AND pid <> pg_backend_pid() \\watch 0.05"""


def read_counters() -> dict[tuple[str, str], float]:
    """Returns cumulative counters by name and source. Times are in seconds."""
    ticks = Path("/proc/stat").read_text().split()[1:]
    counters = {(f"cpu {name}", ""): int(n) * TICK_SECONDS for name, n in zip(CPU_STATES, ticks)}
    for path in Path("/sys/block").glob("*/stat"):
        fields = path.read_text().split()
        counters[f"disk {path.parent.name} busy", ""] = int(fields[9]) / 1000
        counters[f"disk {path.parent.name} flushes", ""] = int(fields[15])
    for path in Path("/sys/class/net").glob("*/statistics/[rt]x_[bp][ya]*"):
        counters[f"net {path.parts[4]} {path.name}", ""] = int(path.read_text())
    for path in Path("/proc").glob("[0-9]*/task/*"):
        try:
            name = (path / "comm").read_text().strip().split("/")[0]
            running_ns, runnable_ns, _ = (path / "schedstat").read_text().split()
        except OSError:
            continue  # The thread has exited.
        counters[f"thread {name} running", path.name] = int(running_ns) / 1e9
        counters[f"thread {name} runnable", path.name] = int(runnable_ns) / 1e9
    return counters


def sample_database_waits(database: str, duration_s: float) -> dict[str, float]:
    """Returns the share of the server's client backends in each state and wait event."""
    command = ["timeout", "-s", "INT", str(duration_s), "psql", "-At", database]
    output = subprocess.run(command, input=WAIT_QUERY, text=True, stdout=subprocess.PIPE).stdout
    counts = Counter(filter(None, output.splitlines()))
    return {f"backends {name}": count / counts.total() for name, count in counts.items()}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--start-time", type=float, required=True, help="in Unix seconds")
    parser.add_argument("--duration", type=float, required=True, help="in seconds")
    parser.add_argument("--database", help="a libpq connection string; adds its wait events")
    options = parser.parse_args()
    time.sleep(max(0, options.start_time - time.time()))
    start_time = time.monotonic()
    initial_counters = read_counters()
    rates = sample_database_waits(options.database, options.duration) if options.database else {}
    time.sleep(max(0, start_time + options.duration - time.monotonic()))
    elapsed_s = time.monotonic() - start_time
    for key, value in read_counters().items():
        rates[key[0]] = rates.get(key[0], 0) + (value - initial_counters.get(key, 0)) / elapsed_s
    print(json.dumps({name: round(rate, 3) for name, rate in sorted(rates.items()) if rate > 0.01}))


if __name__ == "__main__":
    main()
