#!/usr/bin/env python3
"""Plant each bug of planted_bugs.toml in a copy of the sources and run the fault simulator.

The exit status is 0 only if the unchanged copy passes its seeds and every bug is caught.
"""

import argparse
import re
import shutil
import subprocess
import sys
import tempfile
import tomllib
from dataclasses import dataclass
from pathlib import Path

SCRIPT_DIRECTORY = Path(__file__).resolve().parent
SOURCE_DIRECTORY = SCRIPT_DIRECTORY.parents[1]
TEST_PROGRAMS = ("core_tests", "sim_tests")


@dataclass(frozen=True)
class Patch:
    file: str
    old: str
    new: str


def load_patches(names: list[str]) -> dict[str, Patch]:
    tables = tomllib.loads((SCRIPT_DIRECTORY / "planted_bugs.toml").read_text())
    patches = {}
    for name in names or tables:
        if name not in tables:
            sys.exit(f"planted_bugs.toml has no bug named {name}")
        patch = patches[name] = Patch(**tables[name])
        match_count = (SOURCE_DIRECTORY / patch.file).read_text().count(patch.old)
        if match_count != 1:
            sys.exit(f"{name}: `old` occurs {match_count} times in {patch.file}, expected 1")
    return patches


def find_first_failure(copy: Path, seed_count: int, job_count: int) -> str | None:
    """Build `copy`; return the lowest failing seed's line, or the first failing directed test."""
    build = ["cmake", "--build", "--preset=release", f"-j{job_count}"]
    build += ["--target", "pullwire-lab", *TEST_PROGRAMS]
    subprocess.run(build, cwd=copy, check=True, stdout=subprocess.DEVNULL)
    command = [str(copy / "build/release/bin/pullwire-lab"), "faults", "--max-failures=1"]
    command += [f"--count={seed_count}", f"--jobs={job_count}"]
    output = subprocess.run(command, capture_output=True, text=True).stdout
    failures = re.finditer(r"^seed (\d+): .*", output, re.MULTILINE)
    first = min(failures, key=lambda failure: int(failure[1]), default=None)
    if first:
        return first[0]
    for program in TEST_PROGRAMS:
        tests = [str(copy / "build/release/bin" / program), "--gtest_filter=-*Seed*"]
        result = subprocess.run(tests, capture_output=True, text=True)
        if result.returncode != 0:
            names = re.findall(
                r"^\[ (?:RUN     | FAILED ) \] ([\w/]+\.[\w/]+)", result.stdout, re.M
            )
            return f"test {names[-1]}"
    return None


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("names", nargs="*", help="the bugs to plant; default: all")
    parser.add_argument("--count", type=int, default=10_000, help="seeds for each bug, at most")
    parser.add_argument("--jobs", type=int, default=8)
    arguments = parser.parse_args()
    patches = load_patches(arguments.names)
    missed_count = 0
    with tempfile.TemporaryDirectory() as directory:
        copy = Path(directory) / "pullwire"
        shutil.copytree(SOURCE_DIRECTORY, copy, ignore=shutil.ignore_patterns("build", ".git"))
        configure = ["cmake", "--preset=release"]
        subprocess.run(configure, cwd=copy, check=True, stdout=subprocess.DEVNULL)
        if failure := find_first_failure(copy, arguments.count, arguments.jobs):
            sys.exit(f"the unchanged sources fail: {failure}")
        for name, patch in patches.items():
            original = (copy / patch.file).read_text()
            (copy / patch.file).write_text(original.replace(patch.old, patch.new))
            failure = find_first_failure(copy, arguments.count, arguments.jobs)
            (copy / patch.file).write_text(original)
            missed_count += failure is None
            print(f"{name}: {failure or 'NOT CAUGHT'}", flush=True)
    print(f"{len(patches) - missed_count} of {len(patches)} bugs were caught")
    return 1 if missed_count else 0


if __name__ == "__main__":
    sys.exit(main())
