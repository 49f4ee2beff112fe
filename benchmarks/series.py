#!/usr/bin/env python3
"""Runs scenarios x seeds x variants with pullwire-lab and prints a Markdown table.

The variants alternate within each seed, so a drift of the machine affects all of them. The table
has the median and the range of every figure, over all runs, invalid ones included. The output
directory receives each run's files, table.md and one SVG plot per figure.

    benchmarks/series.py scenarios/peak.toml --output output/peak \\
        --variant pullwire --variant tcp-bbr --variant 'unordered: --set load.ordered=false'
"""

import argparse
import html
import itertools
import json
import math
import re
import shlex
import statistics
import subprocess
import sys
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

DEFAULT_LAB = str(Path(__file__).parent.parent / "build/release/bin/pullwire-lab")
DEFAULT_FIGURES = [
    "latency_ms.p50",
    "latency_ms.p99",
    "latency_ms.p999",
    "latency_ms.worst_second_p99",
    "goodput_mb_s",
    "ingress_drop_percent",
    "aggregator_cpu_us_per_message",
]


@dataclass(frozen=True)
class Variant:
    label: str
    command: list[str]


@dataclass
class Row:
    """The runs of one scenario and variant. A run that wrote no summary.json is an empty dict."""

    scenario: str
    variant: str
    summaries: list[dict[str, Any]] = field(default_factory=list)

    def get_values(self, figure: str) -> list[float]:
        values = (get_figure(summary, figure) for summary in self.summaries if summary)
        return [value for value in values if value is not None]

    def count_valid_runs(self) -> int:
        return sum(bool(summary.get("valid")) for summary in self.summaries)

    def count_violations(self) -> int:
        return sum(summary.get("violations", 0) for summary in self.summaries)


def get_figure(summary: dict[str, Any], figure: str) -> float | None:
    """Returns the value at a dotted path such as bursts.1.duration_ms, or None if it is absent.

    A time that is null although it has data is infinite.
    """
    value: Any = summary
    for key in figure.split("."):
        parent = value
        try:
            value = parent[int(key) if isinstance(parent, list) else key]
        except (IndexError, KeyError, TypeError):
            return None
    if value is not None:
        return float(value)
    has_data = all(parent.get(key) != 0 for key in ("count", "message_count", "gateway_count"))
    return math.inf if "_ms" in figure and "floor" not in figure and has_data else None


def get_spread(values: list[float]) -> tuple[float, float, float]:
    return min(values), statistics.median(values), max(values)


def format_number(value: float) -> str:
    return f"{value:,.0f}" if value >= 100 else f"{value:.3g}"


def format_cell(values: list[float]) -> str:
    if not values:
        return ""
    low, median, high = map(format_number, get_spread(values))
    return median if low == high else f"{median} ({low} to {high})"


def format_table(rows: list[Row], figures: list[str]) -> str:
    lines = [["scenario", "variant", "valid runs", "violations", *figures]]
    lines.append(["---"] * len(lines[0]))
    for row in rows:
        valid_runs = f"{row.count_valid_runs()} of {len(row.summaries)}"
        cells = [format_cell(row.get_values(figure)) for figure in figures]
        lines.append([row.scenario, row.variant, valid_runs, str(row.count_violations()), *cells])
    return "".join(f"| {' | '.join(line)} |\n" for line in lines)


def render_plot(rows: list[Row], figure: str) -> str:
    """Returns an SVG with one bar per row for the median and a line for the range."""
    label_width, bar_width, row_height = 300, 340, 24
    finite_values = [value for row in rows for value in row.get_values(figure) if value < math.inf]
    maximum = max(finite_values, default=0) or 1
    elements = [
        '<svg xmlns="http://www.w3.org/2000/svg" font-family="sans-serif" font-size="12" '
        f'width="820" height="{40 + row_height * len(rows)}">',
        '<rect width="100%" height="100%" fill="white"/>',
        f'<text x="{label_width}" y="18" font-weight="bold">{html.escape(figure)}</text>',
    ]
    for index, row in enumerate(rows):
        values = row.get_values(figure)
        low, median, high = (
            label_width + bar_width * min(value / maximum, 1) for value in get_spread(values or [0])
        )
        y = 42 + row_height * index
        color = "#0072b2" if row.variant.startswith("pullwire") else "#aaa"
        label = html.escape(f"{row.scenario}, {row.variant}")
        elements += [
            f'<text x="{label_width - 8}" y="{y + 4}" text-anchor="end">{label}</text>',
            f'<path d="M{label_width} {y}H{median:.1f}" stroke="{color}" stroke-width="16"/>',
            f'<path d="M{low:.1f} {y}H{high:.1f}" stroke="black" stroke-width="2"/>',
            f'<text x="{high + 6:.1f}" y="{y + 4}">{format_cell(values)}</text>',
        ]
    return "\n".join([*elements, "</svg>\n"])


def parse_variant(text: str, arguments: argparse.Namespace) -> Variant:
    label, separator, options = text.partition(":")
    words = shlex.split(options) if separator else ["--transport", label]
    program = words.pop(0) if words and not words[0].startswith("-") else arguments.lab
    for override in arguments.set:
        words = ["--set", override, *words]
    if arguments.time_dilation:
        words += ["--time-dilation", arguments.time_dilation]
    return Variant(label, [program, "simulate" if arguments.simulate else "run", *words])


def get_run_directory(variant: Variant, scenario: Path, seed: int, output: Path) -> Path:
    return output / re.sub(r"[^\w.=-]+", "-", f"{scenario.stem}-{variant.label}-{seed}")


def run_variant(variant: Variant, scenario: Path, seed: int, output: Path) -> dict[str, Any]:
    directory = get_run_directory(variant, scenario, seed, output)
    summary_path = directory / "summary.json"
    summary_path.unlink(missing_ok=True)
    command = [*variant.command[:2], str(scenario), *variant.command[2:]]
    command += ["--set", f"seed={seed}", "--output", str(directory)]
    print(shlex.join(command), file=sys.stderr, flush=True)
    subprocess.run(command, stdout=sys.stderr, check=False)
    if not summary_path.exists():
        return {}
    summary: dict[str, Any] = json.loads(summary_path.read_text())
    return summary


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("scenarios", nargs="+", type=Path)
    parser.add_argument("--output", required=True, type=Path)
    parser.add_argument(
        "--variant",
        action="append",
        help="a transport, or 'LABEL: [PROGRAM] OPTIONS'; repeatable (default: pullwire)",
    )
    parser.add_argument("--seeds", nargs="+", type=int, default=[1, 2, 3])
    parser.add_argument("--set", action="append", default=[], metavar="KEY=VALUE")
    parser.add_argument("--time-dilation", metavar="K")
    parser.add_argument("--simulate", action="store_true")
    parser.add_argument(
        "--figure", action="append", help="a dotted path in summary.json; repeatable"
    )
    parser.add_argument("--lab", default=DEFAULT_LAB)
    return parser.parse_args()


def main() -> int:
    arguments = parse_arguments()
    variants = [parse_variant(text, arguments) for text in arguments.variant or ["pullwire"]]
    figures = arguments.figure or DEFAULT_FIGURES
    suffix = " (simulated)" if arguments.simulate else ""
    suffix += f" (dilated {arguments.time_dilation}x)" if arguments.time_dilation else ""
    rows: list[Row] = []
    for scenario in arguments.scenarios:
        scenario_rows = [Row(scenario.stem + suffix, variant.label) for variant in variants]
        for seed, (variant, row) in itertools.product(
            arguments.seeds, zip(variants, scenario_rows)
        ):
            row.summaries.append(run_variant(variant, scenario, seed, arguments.output))
        rows += scenario_rows

    table = format_table(rows, figures)
    print(table, end="")
    arguments.output.mkdir(parents=True, exist_ok=True)
    (arguments.output / "table.md").write_text(table)
    for figure in figures:
        (arguments.output / f"{figure}.svg").write_text(render_plot(rows, figure))
    return int(
        any(row.count_violations() or row.count_valid_runs() < len(row.summaries) for row in rows)
    )


if __name__ == "__main__":
    sys.exit(main())
