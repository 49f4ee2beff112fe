#!/usr/bin/env python3
"""Starts a large, nearly idle fleet from cold on loopback, and prints what that costs as one line.

    benchmarks/idle_fleet.py build/release/bin scenarios/extra/idle-fleet.toml [--set KEY=VALUE ...]

It prints when the last lane connected, the cores that the database and the members use in the last
10 s before the end of the load, and how long `pullwire fleet` then takes.
"""

import collections
import json
import os
import re
import subprocess
import sys
import tempfile
import time
from pathlib import Path

IDLE_SECONDS = 10


def list_descendants(pid: int) -> list[int]:
    children = [
        int(child)
        for path in Path(f"/proc/{pid}/task").glob("*/children")
        for child in path.read_text().split()
    ]
    return children + [other for child in children for other in list_descendants(child)]


def read_arguments(pid: int) -> list[str]:
    return Path(f"/proc/{pid}/cmdline").read_text().split("\0")


def read_cpu_ticks(pids: list[int]) -> collections.Counter[str]:
    """Returns the CPU time of the processes and their exited children by role, in clock ticks."""
    ticks: collections.Counter[str] = collections.Counter()
    for pid in pids:
        try:
            fields = Path(f"/proc/{pid}/stat").read_text().rsplit(")", 1)[1].split()
            arguments = read_arguments(pid)
        except FileNotFoundError:
            continue
        role = "database" if "postgres" in arguments[0] else arguments[1]
        ticks[role] += sum(map(int, fields[11:15]))
    return ticks


def time_fleet_command(bin_directory: Path, pids: list[int]) -> str:
    postmaster = next(arguments for arguments in map(read_arguments, pids) if "-k" in arguments)
    host, port = (postmaster[postmaster.index(option) + 1] for option in ("-k", "-p"))
    database = f"host={host} port={port} user=lab dbname=postgres"
    start_time = time.monotonic()
    output = subprocess.check_output([bin_directory / "pullwire", "fleet", "--database", database])
    return f"fleet={time.monotonic() - start_time:.2f}s/{len(output.splitlines())}lines"


def measure_idle_cost(bin_directory: Path, lab: subprocess.Popen[str]) -> list[str]:
    assert lab.stderr is not None
    for line in lab.stderr:
        progress = re.match(r" *(\d+) s of (\d+) s", line)
        if progress and int(progress[1]) >= int(progress[2]) - IDLE_SECONDS - 4:
            break
    else:
        return ["the run has ended early"]
    initial_ticks = read_cpu_ticks(list_descendants(lab.pid))
    time.sleep(IDLE_SECONDS)
    pids = list_descendants(lab.pid)
    ticks = read_cpu_ticks(pids)
    ticks.subtract(initial_ticks)
    ticks_per_core = os.sysconf("SC_CLK_TCK") * IDLE_SECONDS
    fields = [f"{role}={count / ticks_per_core:.2f}cores" for role, count in sorted(ticks.items())]
    return [*fields, time_fleet_command(bin_directory, pids)]


def main() -> None:
    bin_directory = Path(sys.argv[1])
    with tempfile.TemporaryDirectory(dir="/dev/shm") as directory:
        output_directory = Path(directory, "output")
        command: list[str | Path] = [bin_directory / "pullwire-lab", "run", *sys.argv[2:]]
        command += ["--direct", "--io-threads", "1", "--gateways-per-process", "50"]
        command += ["--output", output_directory, "--state-directory", directory]
        with subprocess.Popen(
            command, stdout=subprocess.DEVNULL, stderr=subprocess.PIPE, text=True
        ) as lab:
            fields = measure_idle_cost(bin_directory, lab)
            errors = lab.communicate()[1]
        summary_path = output_directory / "summary.json"
        if not summary_path.exists():
            sys.exit(f"no summary: {errors[-300:]}")
        summary = json.loads(summary_path.read_text())
        log = (output_directory / "processes.log").read_text()
    print(
        f"gateways={summary['gateway_count']} connected={summary['max_connect_ms']}ms",
        f"failed_attempts={log.count('connect_failed')} reconnects={summary['reconnects']}",
        f"violations={summary['violations']} steal={summary['counters']['steal_seconds']:.1f}",
        *fields,
        *summary["invalid_reasons"],
    )


if __name__ == "__main__":
    main()
