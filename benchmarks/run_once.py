#!/usr/bin/env python3
"""Runs pullwire-lab once, with its state on a tmpfs, and prints the main figures as one line.

    benchmarks/run_once.py build/release/bin/pullwire-lab run scenarios/peak.toml --io-threads 4

Latencies are p50/p99/p99.9 in ms, and CPU times are in microseconds per message. A scenario with
events also gets the p99 of each second.
"""

import json
import subprocess
import sys
import tempfile
from pathlib import Path
from typing import Any


def format_summary(summary: dict[str, Any]) -> str:
    latency = summary["latency_ms"]
    fields = [
        summary["scenario"],
        summary["transport"],
        "valid" if summary["valid"] else f"INVALID({summary['invalid_reasons'][0][-60:]})",
        f"steal={summary['counters'].get('steal_seconds', 0):.1f}",
        f"violations={summary['violations']}",
        "/".join(f"{latency[key] or 0:.1f}" for key in ("p50", "p99", "p999")),
        f"worst={latency['worst_second_p99'] or 0:.0f}",
        f"aggregator={summary['aggregator_cpu_us_per_message']:.1f}",
        f"softirq={summary['softirq_us_per_message']:.1f}",
        f"gateway={summary['gateway_cpu_us_per_message']:.0f}",
        f"drops={summary['ingress_drop_percent'] or 0:.3f}%",
        f"reconnects={summary['reconnects']}",
    ]
    fields += [f"{kind}={count}" for kind, count in summary["violations_by_kind"].items() if count]
    if summary["reconnects"] or summary.get("faults") or summary["recoveries"]:
        fields.append(",".join(f"{second['p99_ms'] or 0:.0f}" for second in summary["by_second"]))
    return " ".join(fields)


def main() -> int:
    with tempfile.TemporaryDirectory(dir="/dev/shm") as directory:
        output_directory = Path(directory, "output")
        result = subprocess.run(
            [*sys.argv[1:], "--output", output_directory, "--state-directory", directory],
            stdout=subprocess.DEVNULL,
            stderr=subprocess.PIPE,
            text=True,
        )
        summary_path = output_directory / "summary.json"
        if not summary_path.exists():
            print(f"no summary: {result.stderr[-300:]}")
            return 1
        print(format_summary(json.loads(summary_path.read_text())))
    return 0


if __name__ == "__main__":
    sys.exit(main())
