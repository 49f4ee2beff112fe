"""Runs seeded fault schedules on real processes, and checks each journal against the promises.

PULLWIRE_BIN_DIRECTORY=build/release/bin PYTHONPATH=tests/support \\
    python3 tests/audit/run_audit.py --first-seed 0 --seed-count 64 --jobs 8

A seed fixes the faults and the workload, but not the timing. A failed run keeps its directory.
"""

import argparse
import functools
import gc
import itertools
import shutil
import sys
import tempfile
from collections import Counter
from concurrent.futures import ProcessPoolExecutor
from pathlib import Path

from checker import check_journal, count_records
from cluster import MODES, Cluster
from ownership_steps import OwnershipSchedule


def run_seed(seed: int, options: argparse.Namespace) -> Counter[str]:
    # A collection during the run would block the journal's pipe, and with it every process.
    gc.disable()
    gc.collect()
    mode = options.mode or MODES[seed // 2 % len(MODES)]
    directory = Path(tempfile.mkdtemp(prefix=f"audit-{seed}-"))
    cluster = Cluster(directory, mode, seed, options.previous_bin_directory)
    schedule = OwnershipSchedule(cluster, options.max_wait, options.backup_age)
    final_steps = schedule.draw_final_steps(options.episodes)
    if options.final_step:
        names = itertools.islice(itertools.cycle(options.final_step), options.episodes)
        final_steps = [getattr(schedule, name) for name in names]
    if options.previous_bin_directory:
        final_steps.insert(0, schedule.upgrade_programs)
    schedule.run_episodes(final_steps)
    violations = check_journal(cluster.journal.records)
    counts = count_records(cluster.journal.records)
    counts["failed runs" if violations else "passed runs"] += 1
    for rule, subject in dict(reversed(violations)).items():
        print(f"seed {seed} ({mode}, {directory}): {rule}: {subject}", flush=True)
    if not violations:
        shutil.rmtree(directory)
    return counts


def main() -> int:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawTextHelpFormatter
    )
    parser.add_argument("--first-seed", type=int, default=0)
    parser.add_argument("--seed-count", type=int, default=8)
    parser.add_argument("--episodes", type=int, default=10)
    parser.add_argument("--max-wait", type=float, default=2.0, help="seconds between faults")
    parser.add_argument(
        "--final-step", nargs="+", help="methods of OwnershipSchedule that end the episodes in turn"
    )
    parser.add_argument("--mode", choices=MODES, help="the receipt store; by default from the seed")
    parser.add_argument(
        "--previous-bin-directory",
        type=lambda text: Path(text).resolve(),
        help="the audit's programs with an earlier library; an added first episode upgrades them",
    )
    parser.add_argument("--backup-age", type=int, default=1300, help="starts after a backup")
    parser.add_argument("--jobs", type=int, default=1)
    options = parser.parse_args()
    run = functools.partial(run_seed, options=options)
    seeds = range(options.first_seed, options.first_seed + options.seed_count)
    with ProcessPoolExecutor(options.jobs) as executor:
        counts = sum(executor.map(run, seeds), Counter[str]())
    for name, count in sorted(counts.items()):
        print(f"{count:10} {name}")
    return 1 if counts["failed runs"] else 0


if __name__ == "__main__":
    sys.exit(main())
