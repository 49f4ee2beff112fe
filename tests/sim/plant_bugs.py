#!/usr/bin/env python3
"""Plant each bug of planted_bugs.toml in the simulator, and require that it is caught.

Each patched file is compiled by itself and linked ahead of the library of an existing build, so the
sources stay unchanged. The exit status is 0 only if the unchanged build passes the same seeds and
tests, and every bug is caught.
"""

import argparse
import json
import re
import shlex
import subprocess
import sys
import tempfile
import tomllib
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from functools import partial
from pathlib import Path

SCRIPT_DIRECTORY = Path(__file__).resolve().parent
SOURCE_DIRECTORY = SCRIPT_DIRECTORY.parents[1]
SEED_PROGRAM = "pullwire-lab"


@dataclass(frozen=True)
class Bug:
    file: str
    old: str
    new: str
    # A filter for the directed tests that must catch it. Without one, a random seed must.
    test: str | None = None
    test_program: str = "sim_tests"
    first_seed: int = 1
    is_sample: bool = False

    def get_program(self) -> str:
        return self.test_program if self.test else SEED_PROGRAM

    def patch_source(self) -> str:
        source = (SOURCE_DIRECTORY / self.file).read_text()
        if source.count(self.old) != 1:
            sys.exit(f"{self.file} has {self.old!r} {source.count(self.old)} times; expected once")
        return source.replace(self.old, self.new)


def load_bugs(names: list[str], is_sample: bool) -> dict[str, Bug]:
    tables = tomllib.loads((SCRIPT_DIRECTORY / "planted_bugs.toml").read_text())
    if unknown_names := set(names) - set(tables):
        sys.exit(f"planted_bugs.toml has no bug named {min(unknown_names)}")
    bugs = {name: Bug(**tables[name]) for name in names or tables}
    return {name: bug for name, bug in bugs.items() if bug.is_sample or not is_sample}


def replace_output(command: list[str], output: Path) -> list[str]:
    index = command.index("-o")
    return [*command[:index], "-o", str(output), *command[index + 2 :]]


def build_program(build_directory: Path, bug: Bug, output_directory: Path) -> Path:
    original = str(SOURCE_DIRECTORY / bug.file)
    source = output_directory / "patched.cpp"
    source.write_text(bug.patch_source())
    entries = json.loads((build_directory / "compile_commands.json").read_text())
    command = shlex.split(next(entry["command"] for entry in entries if entry["file"] == original))
    command[command.index(original)] = str(source)
    patched_object = output_directory / "patched.o"
    run_in_build = partial(subprocess.run, cwd=build_directory, check=True, text=True)
    run_in_build([*replace_output(command, patched_object), "-w", f"-I{Path(original).parent}"])

    query = ["ninja", "-t", "commands", "-s", f"bin/{bug.get_program()}"]
    link_step = run_in_build(query, stdout=subprocess.PIPE).stdout.split("&&")[1]
    program = output_directory / bug.get_program()
    linker, *arguments = replace_output(shlex.split(link_step), program)
    run_in_build([linker, str(patched_object), *arguments])
    return program


def find_failure(
    program: Path, test: str | None, first_seed: int, seed_count: int, job_count: int
) -> str | None:
    """Return the first failing test that matches `test`, or without one the first failing seed."""
    if test:
        command = [str(program), f"--gtest_filter={test}", "--gtest_fail_fast"]
    else:
        command = [str(program), "faults", "--max-failures=1", f"--first-seed={first_seed}"]
        command += [f"--count={seed_count}", f"--jobs={job_count}"]
    result = subprocess.run(command, capture_output=True, text=True)
    if result.returncode == 0:
        return None
    # A test that aborts is the last one that began.
    pattern = r"^\[  FAILED  \] ([\w/.]+)|^\[ RUN      \] (.*)\n\Z|^(seed \d+: .*)"
    failure = re.search(pattern, result.stdout, re.MULTILINE)
    return "".join(failure.groups("")) if failure else f"exit status {result.returncode}"


def plant_bug(build_directory: Path, seed_count: int, bug: Bug) -> str | None:
    with tempfile.TemporaryDirectory() as directory:
        program = build_program(build_directory, bug, Path(directory))
        return find_failure(program, bug.test, bug.first_seed, seed_count, job_count=1)


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("names", nargs="*", help="the bugs to plant; default: all")
    parser.add_argument("--sample", action="store_true", help="plant only those with is_sample")
    parser.add_argument("--build", type=Path, default=SOURCE_DIRECTORY / "build/release")
    parser.add_argument("--count", type=int, default=5000, help="seeds for each bug, at most")
    parser.add_argument("--jobs", type=int, default=8)
    arguments = parser.parse_args()
    bugs = load_bugs(arguments.names, arguments.sample)
    build_directory = arguments.build.resolve()
    checks = {(bug.get_program(), bug.test, bug.first_seed) for bug in bugs.values()}
    build = ["ninja", "-C", str(build_directory), f"-j{arguments.jobs}"]
    subprocess.run(
        [*build, *(name for name, _, _ in checks)], check=True, stdout=subprocess.DEVNULL
    )
    for program, test, first_seed in checks:
        path = build_directory / "bin" / program
        if failure := find_failure(path, test, first_seed, arguments.count, arguments.jobs):
            sys.exit(f"the unchanged build fails: {failure}")

    missed_count = 0
    with ThreadPoolExecutor(arguments.jobs) as pool:
        failures = pool.map(partial(plant_bug, build_directory, arguments.count), bugs.values())
        for name, failure in zip(bugs, failures):
            missed_count += failure is None
            print(f"{name}: {failure or 'NOT CAUGHT'}", flush=True)
    print(f"{len(bugs) - missed_count} of {len(bugs)} bugs were caught")
    return 1 if missed_count else 0


if __name__ == "__main__":
    sys.exit(main())
