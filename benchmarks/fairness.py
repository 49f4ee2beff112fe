#!/usr/bin/env python3
"""Runs a scenario beside bulk kernel TCP flows and prints each side's goodput by gateway group.

A cell is the transport's payload Mbit/s and the TCP flows' after the warm-up, each as the mean over
the group's gateways and the seeds, followed by the range of the transport's share.

    benchmarks/fairness.py scenarios/extra/shared-uplink.toml --output output/fairness \\
        --pair pullwire:cubic --pair pullwire:bbr --pair tcp-cubic:bbr
"""

import argparse
import csv
import statistics
import sys
import tomllib
from collections import Counter
from pathlib import Path
from typing import Any

from series import DEFAULT_LAB, Variant, get_run_directory, run_variant


def read_goodputs(directory: Path, begin_s: float, end_s: float) -> dict[int, float]:
    """Returns each gateway's Mbit/s of messages that were confirmed in [begin_s, end_s)."""
    sizes: Counter[int] = Counter()
    with (directory / "messages.csv").open() as file:
        for row in csv.DictReader(file):
            if row["confirmed_ns"] and begin_s <= int(row["confirmed_ns"]) / 1e9 < end_s:
                sizes[int(row["gateway"])] += int(row["size"])
    return {gateway: size * 8e-6 / (end_s - begin_s) for gateway, size in sizes.items()}


def format_cell(samples: list[tuple[float, float]]) -> str:
    own, foreign = (statistics.mean(values) for values in zip(*samples))
    shares = [100 * first / (first + second) for first, second in samples if first + second > 0]
    return (
        f"{own:.1f} / {foreign:.1f} ({min(shares, default=0):.0f} to {max(shares, default=0):.0f}%)"
    )


def get_bottlenecks(scenario: dict[str, Any], is_ingress: bool) -> dict[str, list[range]]:
    """Returns, for each row of the table, the gateways behind each of its bottlenecks."""
    rows: dict[str, list[range]] = {}
    first = 0
    for group in scenario["gateways"]:
        label = ", ".join(f"{key} {value}" for key, value in group["paths"][0].items())
        rows[label] = [range(index, index + 1) for index in range(first, first + group["count"])]
        first += group["count"]
    return {"ingress": [range(first)]} if is_ingress else rows


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("scenario", type=Path)
    parser.add_argument("--output", required=True, type=Path)
    parser.add_argument("--pair", action="append", required=True, metavar="TRANSPORT:ALGORITHM")
    parser.add_argument(
        "--ingress", action="store_true", help="add one flow, at gateway 0, and sum all gateways"
    )
    parser.add_argument("--seeds", nargs="+", type=int, default=[1, 2, 3])
    parser.add_argument("--set", action="append", default=[], metavar="KEY=VALUE")
    parser.add_argument("--lab", default=DEFAULT_LAB)
    return parser.parse_args()


def main() -> int:
    arguments = parse_arguments()
    scenario = tomllib.loads(arguments.scenario.read_text(encoding="utf-8-sig"))
    for override in arguments.set:
        scenario |= (
            tomllib.loads(override) if override.startswith(("warmup_s", "duration_s")) else {}
        )
    rows = get_bottlenecks(scenario, arguments.ingress)
    options = [f"--set={override}" for override in arguments.set]
    options += [f"--competing-flow={span[0]}" for spans in rows.values() for span in spans]
    samples: dict[tuple[str, str], list[tuple[float, float]]] = {}
    failure_count = 0
    for seed in arguments.seeds:
        for pair in arguments.pair:
            transport, _, algorithm = pair.partition(":")
            command = [arguments.lab, "run", *options, f"--transport={transport}"]
            variant = Variant(pair, [*command, f"--competing-algorithm={algorithm}"])
            summary = run_variant(variant, arguments.scenario, seed, arguments.output)
            if not summary:
                return 2
            failure_count += not summary["valid"] or summary["violations"] != 0
            directory = get_run_directory(variant, arguments.scenario, seed, arguments.output)
            goodputs = read_goodputs(directory, scenario.get("warmup_s", 0), scenario["duration_s"])
            for label, spans in rows.items():
                for span in spans:
                    own = sum(goodputs.get(gateway, 0) for gateway in span)
                    foreign = summary["counters"][f"competing_flow_{span[0]}_mbit"]
                    samples.setdefault((label, pair), []).append((own, foreign))

    lines = [["bottleneck", *arguments.pair], ["---"] * (len(arguments.pair) + 1)]
    for label in rows:
        lines.append([label, *(format_cell(samples[label, pair]) for pair in arguments.pair)])
    print("\n".join(f"| {' | '.join(line)} |" for line in lines))
    print(f"\nRuns that were invalid or had a violation: {failure_count}")
    return int(failure_count != 0)


if __name__ == "__main__":
    sys.exit(main())
