#!/usr/bin/env python3
"""Prints Markdown tables of the phases and the tail of a lab run, from its messages.csv."""

import argparse
import csv
import math
from collections import Counter
from collections.abc import Iterable
from pathlib import Path
from typing import NamedTuple

TIME_COLUMNS = ["due_ns", "handed_ns", "taken_ns", "confirmed_ns"]
# The indexes in TIME_COLUMNS of each phase's start and end.
PHASES = {
    "`send` to hand-over": (0, 1),
    "Hand-over to decision": (1, 2),
    "Decision to `delivered`": (2, 3),
    "`send` to `delivered`": (0, 3),
}


class Message(NamedTuple):
    gateway: int
    aggregator: int
    times_ms: list[float]

    def get_duration_ms(self, start_index: int = 0, end_index: int = 3) -> float:
        end_ms = self.times_ms[end_index]
        return end_ms if math.isinf(end_ms) else end_ms - self.times_ms[start_index]


def read_messages(path: Path, warmup_s: float, stride: int) -> list[Message]:
    """Returns every `stride`-th message after the warm-up. A time that never came is infinite."""
    with path.open() as file:
        messages = (
            Message(
                int(row["gateway"]),
                int(row["aggregator"]),
                [float(row[column] or "inf") / 1e6 for column in TIME_COLUMNS],
            )
            for index, row in enumerate(csv.DictReader(file))
            if index % stride == 0
        )
        return [message for message in messages if message.times_ms[0] >= warmup_s * 1000]


def print_percentiles(name: str, values: Iterable[float], fractions: list[float]) -> None:
    ordered = sorted(values)
    cells = [f"{ordered[math.ceil(fraction * len(ordered)) - 1]:,.1f}" for fraction in fractions]
    print("|", " | ".join([name, *cells]), "|")


def print_tail_shares(messages: list[Message], field_name: str) -> None:
    """Prints the values of `field_name` that most of the slowest 1% of `messages` have."""
    tail = sorted(messages, key=Message.get_duration_ms)[-math.ceil(len(messages) / 100) :]
    total_counts = Counter(getattr(message, field_name) for message in messages)
    shares = [
        f"{index}: {count / len(tail):.0%} ({total_counts[index] / len(messages):.1%})"
        for index, count in Counter(getattr(message, field_name) for message in tail).most_common(5)
    ]
    print(f"\nShare of the slowest 1% (and of all messages) by {field_name}:", ", ".join(shares))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("messages_path", type=Path)
    parser.add_argument("--warmup", type=float, default=0, help="in seconds")
    parser.add_argument("--stride", type=int, default=1, help="read every n-th message")
    options = parser.parse_args()
    messages = read_messages(options.messages_path, options.warmup, options.stride)

    print("| Messages, ms | p50 | p90 | p99 |\n| --- | --- | --- | --- |")
    for name, indexes in PHASES.items():
        durations = (message.get_duration_ms(*indexes) for message in messages)
        print_percentiles(name, durations, [0.5, 0.9, 0.99])

    load_end_ms = max(message.times_ms[0] for message in messages)
    print("\n| Finished, ms after the load | Half | 90% | Last |\n| --- | --- | --- | --- |")
    for field_name, time_index in [("aggregator", 2), ("gateway", 3)]:
        end_times: dict[int, float] = {}
        for message in messages:
            index = getattr(message, field_name)
            end_times[index] = max(end_times.get(index, 0), message.times_ms[time_index])
        delays = (end_ms - load_end_ms for end_ms in end_times.values())
        print_percentiles(f"{field_name.capitalize()}s", delays, [0.5, 0.9, 1])

    print_tail_shares(messages, "aggregator")
    print_tail_shares(messages, "gateway")


if __name__ == "__main__":
    main()
