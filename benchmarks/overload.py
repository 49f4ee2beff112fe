#!/usr/bin/env python3
"""Measures a group's goodput at and above its capacity, under faults, and its recovery afterwards.

Each run has a base load, then a period of the case's load, and then the base load again.
docs/contributors/overload-benchmark.md describes the cases and the columns.

    benchmarks/overload.py --limit database --topology uneven --seeds 1 2 --jobs 4
"""

import argparse
import itertools
import json
import math
import statistics
import subprocess
import sys
import tempfile
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from functools import partial
from pathlib import Path
from typing import Any

from cpu_limit import run_with_cpu_limit
from series import DEFAULT_LAB, format_cell

SCENARIO_DIRECTORY = Path(__file__).parent.parent / "scenarios/overload"
BASE_LOAD_FACTOR = 0.4
STEP_BEGIN_SECOND, FAULT_SECOND, STEP_END_SECOND = 8, 12, 18
RECOVERED_P99_MS = 1000


@dataclass(frozen=True)
class Limit:
    """Capacities are in messages per second, for a group of eight."""

    simulated_capacity: float
    real_capacity: float
    is_per_member: bool
    # On real sockets, the processes that get only a share of one CPU.
    command_text: str = ""


@dataclass(frozen=True)
class Topology:
    member_count: int
    overrides: tuple[str, ...] = ()


@dataclass(frozen=True)
class Case:
    load_factor: float
    fault: str = ""


LIMITS = {
    "member-cpu": Limit(9600, 9600, True, "aggregator"),
    "links": Limit(2400, 2400, True),
    "database": Limit(3200, 16000, False, "postgres"),
}
REAL_CPU_SHARE = 0.25
TOPOLOGIES = {
    "default": Topology(8),
    "uneven": Topology(
        5,
        (
            "gateways=[{count=10, paths=[{rtt_ms=[2, 10], mbit=1000}, {rtt_ms=30, mbit=200}]},"
            "{count=60, paths=[{rtt_ms=[10, 90], mbit=100, loss=0.003, jitter_ms=2}]}]",
            "load.zipf=0.9",
        ),
    ),
    "small": Topology(
        3,
        (
            "gateways=[{count=24, paths=[{rtt_ms=[5, 30], mbit=500, loss=0.001}]}]",
            "load.zipf=0.3",
            "aggregators.lanes=4",
        ),
    ),
}
CASES = {
    "1": Case(1),
    "1.25": Case(1.25),
    "1.5": Case(1.5),
    "2": Case(2),
    "member-loss": Case(0.8, 'kind="kill_aggregator", aggregator=1, for_s=4'),
    "database-pause": Case(0.8, 'kind="pause_database", for_s=1.5'),
}


def get_capacity(arguments: argparse.Namespace, limit: Limit) -> float:
    if arguments.real and limit.command_text:
        return arguments.capacity or limit.real_capacity
    share = TOPOLOGIES[arguments.topology].member_count / 8 if limit.is_per_member else 1
    return arguments.capacity or limit.simulated_capacity * share


def make_overrides(topology: Topology, case: Case, capacity: float) -> list[str]:
    member_capacity = capacity / topology.member_count
    step_seconds = STEP_END_SECOND - STEP_BEGIN_SECOND
    events = [
        f'{{at_s={STEP_BEGIN_SECOND}, for_s={step_seconds}, kind="set_load", '
        f"messages_per_s={case.load_factor * member_capacity}}}"
    ]
    events += [f"{{at_s={FAULT_SECOND}, {case.fault}}}"] if case.fault else []
    backlog_seconds = step_seconds * max(case.load_factor - 1, 0) / (1 - BASE_LOAD_FACTOR)
    return [
        *topology.overrides,
        f"aggregators.count={topology.member_count}",
        f"load.messages_per_s={BASE_LOAD_FACTOR * member_capacity}",
        f"events=[{', '.join(events)}]",
        f"duration_s={STEP_END_SECOND + math.ceil(backlog_seconds) + 16}",
    ]


def compute_figures(summary: dict[str, Any], capacity: float) -> dict[str, float]:
    seconds = summary["by_second"]
    counts = [second["confirmed"] for second in seconds[STEP_BEGIN_SECOND + 1 : STEP_END_SECOND]]
    loaded_seconds = [second for second in seconds if second["offered"] > 0]
    slow_seconds = [
        second["second"]
        for second in loaded_seconds
        if second["p99_ms"] is None or second["p99_ms"] > RECOVERED_P99_MS
    ]
    recovery_second = max([STEP_END_SECOND, *(second + 1 for second in slow_seconds)])
    has_recovered = recovery_second <= loaded_seconds[-1]["second"]
    causes = summary["reconnects_by_cause"]
    return {
        "goodput, %": 100 * statistics.mean(counts) / capacity,
        "lowest 2 s, %": 50 * min(map(sum, itertools.pairwise(counts))) / capacity,
        "recovery, s": recovery_second - STEP_END_SECOND if has_recovered else math.inf,
        "takeovers for slowness": causes["slow_member"],
        "drains": causes["drain"],
        "other reconnects": summary["reconnects"] - causes["slow_member"] - causes["drain"],
        "flagged, %": summary["flagged_percent"],
        "violations": summary["violations"],
    }


def run_case(arguments: argparse.Namespace, run: tuple[str, str, int]) -> dict[str, float]:
    limit_name, case_name, seed = run
    limit = LIMITS[limit_name]
    capacity = get_capacity(arguments, limit)
    overrides = make_overrides(TOPOLOGIES[arguments.topology], CASES[case_name], capacity)
    with tempfile.TemporaryDirectory() as temporary_directory:
        output_directory = Path(arguments.output or temporary_directory, "-".join(map(str, run)))
        command = [
            arguments.lab,
            "run" if arguments.real else "simulate",
            str(SCENARIO_DIRECTORY / f"{limit_name}.toml"),
            f"--output={output_directory}",
            "--io-threads=1",
            *(f"--set={override}" for override in [*overrides, f"seed={seed}", *arguments.set]),
        ]
        summary_path = output_directory / "summary.json"
        summary_path.unlink(missing_ok=True)
        if arguments.real and limit.command_text:
            run_with_cpu_limit([*command, "--direct"], limit.command_text, REAL_CPU_SHARE)
        else:
            subprocess.run(command, stdout=subprocess.DEVNULL, check=False)
        summary = json.loads(summary_path.read_text())
    return compute_figures(summary, capacity) | {"invalid": not summary["valid"]}


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("--limit", nargs="+", choices=LIMITS, default=list(LIMITS))
    parser.add_argument("--case", nargs="+", choices=CASES, default=list(CASES))
    parser.add_argument("--topology", choices=TOPOLOGIES, default="default")
    parser.add_argument("--seeds", nargs="+", type=int, default=[1])
    parser.add_argument("--real", action="store_true", help="use real sockets, one run at a time")
    parser.add_argument("--capacity", type=float, help="the group's messages per second")
    parser.add_argument("--set", action="append", default=[], metavar="KEY=VALUE")
    parser.add_argument("--jobs", type=int, default=1, help="simulations that run at once")
    parser.add_argument("--output", type=Path, help="a directory that keeps each run's files")
    parser.add_argument("--lab", default=DEFAULT_LAB)
    return parser.parse_args()


def main() -> int:
    arguments = parse_arguments()
    runs = list(itertools.product(arguments.limit, arguments.case, arguments.seeds))
    with ThreadPoolExecutor(1 if arguments.real else arguments.jobs) as executor:
        results = list(executor.map(partial(run_case, arguments), runs))
    lines = [["limit", "case", *results[0]]]
    lines.append(["---"] * len(lines[0]))
    for first in range(0, len(runs), len(arguments.seeds)):
        group = results[first : first + len(arguments.seeds)]
        cells = [format_cell([result[name] for result in group]) for name in results[0]]
        lines.append([*runs[first][:2], *cells])
    print("\n".join(f"| {' | '.join(line)} |" for line in lines))
    return int(any(result["violations"] for result in results))


if __name__ == "__main__":
    sys.exit(main())
