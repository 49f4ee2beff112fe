#!/usr/bin/env python3
"""Check the `ledger` table against the outcomes that each durable_gateway printed.

Each of batches 1 to BATCH_COUNT must have been applied once, with the right payload, and have only
`delivered` outcomes. Rows of other senders are ignored, so each machine can check its own gateways.
Exits with 1 after a violation, and with 2 if an input cannot be read.
"""

import argparse
import contextlib
import csv
import functools
import hashlib
import sqlite3
import subprocess
import sys
from collections import defaultdict
from pathlib import Path

# The batch number, the SHA-256 of the payload, and how often it was applied.
Row = tuple[int, str, int]

MAX_PRINTED_BATCH_COUNT = 5


def compute_digest(payload: bytes) -> str:
    return hashlib.sha256(payload).hexdigest()


@functools.cache
def compute_expected_digest(batch_number: int) -> str:
    """Mirrors make_batch in durable_gateway.cpp."""
    size = 2048 * (1 + batch_number % 16)
    return compute_digest(f"batch {batch_number}".encode().ljust(size, b"."))


def read_sqlite_rows(path: str, sender_name: str) -> list[Row]:
    uri = f"{Path(path).resolve().as_uri()}?mode=ro"
    with contextlib.closing(sqlite3.connect(uri, uri=True)) as database:
        query = "SELECT batch_number, payload, submission_count FROM ledger WHERE sender_name = ?"
        rows = database.execute(query, [sender_name])
        return [(number, compute_digest(payload or b""), count) for number, payload, count in rows]


def read_postgres_rows(connection_string: str, sender_name: str) -> list[Row]:
    query = """SELECT batch_number, encode(sha256(payload), 'hex'), submission_count FROM ledger
               WHERE sender_name = :'sender_name'"""
    options = ["--no-psqlrc", "--csv", "--tuples-only", "--set=ON_ERROR_STOP=1"]
    command = ["psql", *options, f"--set=sender_name={sender_name}", "--dbname", connection_string]
    result = subprocess.run(command, input=query, capture_output=True, text=True)
    if result.returncode != 0:
        raise OSError(result.stderr.strip())
    rows = csv.reader(result.stdout.splitlines())
    return [(int(number), digest, int(count)) for number, digest, count in rows]


def read_outcomes(path: Path) -> dict[int, set[str]]:
    """A gateway may print an outcome again after a restart."""
    outcomes = defaultdict(set)
    for line_number, line in enumerate(path.read_text("utf-8-sig").splitlines(), 1):
        fields = line.split()
        if len(fields) != 2 or not fields[0].isdecimal():
            raise ValueError(f"{path}:{line_number}: expected BATCH_NUMBER OUTCOME, got {line!r}")
        outcomes[int(fields[0])].add(fields[1])
    return outcomes


def find_violations(
    batch_count: int, rows: list[Row], outcomes: dict[int, set[str]]
) -> dict[str, list[int]]:
    """Returns the batch numbers for each kind of violation that occurred."""
    digests: dict[int, list[str]] = defaultdict(list)
    for number, digest, count in rows:
        digests[number] += [digest] * count
    violations = defaultdict(list)
    expected_numbers = range(1, batch_count + 1)
    for number in sorted({*expected_numbers, *digests, *outcomes}):
        reported, stored = outcomes.get(number, set()), digests[number]
        conditions = {
            "outside 1 to BATCH_COUNT": number not in expected_numbers,
            "in the ledger more than once": len(stored) > 1,
            "with a wrong payload": not set(stored) <= {compute_expected_digest(number)},
            "delivered but not in the ledger": "delivered" in reported and not stored,
            "with an outcome other than delivered": bool(reported - {"delivered"}),
            "without an outcome": not reported,
        }
        for kind, is_violated in conditions.items():
            if is_violated:
                violations[kind].append(number)
    return violations


def main() -> int:
    readers = {"sqlite": read_sqlite_rows, "postgres": read_postgres_rows}
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("store", choices=readers)
    parser.add_argument("database", metavar="DATABASE", help="as given to the aggregator")
    parser.add_argument("batch_count", metavar="BATCH_COUNT", type=int)
    parser.add_argument(
        "paths", metavar="SENDER_NAME.out", type=Path, nargs="+", help="output of all its starts"
    )
    arguments = parser.parse_args()
    if arguments.batch_count < 1:
        parser.error("BATCH_COUNT must be positive")
    row_count = violation_count = 0
    for path in arguments.paths:
        try:
            outcomes = read_outcomes(path)
            rows = readers[arguments.store](arguments.database, path.stem)
        except (OSError, ValueError, sqlite3.Error) as error:
            print(f"cannot check {path.stem}: {error}", file=sys.stderr)
            return 2
        row_count += len(rows)
        for kind, numbers in find_violations(arguments.batch_count, rows, outcomes).items():
            violation_count += len(numbers)
            examples = ", ".join(map(str, numbers[:MAX_PRINTED_BATCH_COUNT]))
            print(f"{path.stem}: {len(numbers)} batches {kind}, starting with {examples}")
    print(f"{len(arguments.paths)} gateways, {row_count} rows, {violation_count} violations")
    return 1 if violation_count else 0


if __name__ == "__main__":
    sys.exit(main())
