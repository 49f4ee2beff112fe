#!/usr/bin/env python3
"""Prints the C and C++ sources that differ from a commit, or that include a file that does.

A change of .clang-tidy affects all sources.
"""

import argparse
import subprocess
from pathlib import Path


def list_git_paths(*arguments: str) -> set[Path]:
    output = subprocess.check_output(["git", *arguments], text=True)
    return {Path(name).resolve() for name in output.split("\0") if name}


def read_dependencies(build_directory: Path) -> list[list[Path]]:
    """Returns the inputs of each object file. The first input is its source."""
    output = subprocess.check_output(["ninja", "-C", build_directory, "-t", "deps"], text=True)
    records = [record.splitlines()[1:] for record in output.split("\n\n")]
    names = {name for record in records for name in record}
    paths = {name: (build_directory / name.strip()).resolve() for name in names}
    return [[paths[name] for name in record] for record in records if record]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("build_directory", type=Path, help="an up-to-date Ninja build")
    parser.add_argument("base_commit")
    options = parser.parse_args()
    untracked_paths = list_git_paths("ls-files", "-z", "--others", "--exclude-standard")
    changed_paths = list_git_paths("diff", "-z", "--name-only", options.base_commit, "--")
    changed_paths |= untracked_paths
    project_paths = list_git_paths("ls-files", "-z") | untracked_paths
    sources = {path for path in project_paths if path.suffix in (".c", ".cpp") and path.exists()}
    if all(path.name != ".clang-tidy" for path in changed_paths):
        sources &= changed_paths | {
            inputs[0]
            for inputs in read_dependencies(options.build_directory)
            if not changed_paths.isdisjoint(inputs)
        }
    print(*sorted(sources))


if __name__ == "__main__":
    main()
