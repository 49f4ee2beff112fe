#!/usr/bin/env python3
"""Checks that each relative link in the given Markdown files names an existing file and heading.

A page of the journal must also have a link from the README.md of its directory.
"""

import functools
import re
import sys
from collections.abc import Iterator
from pathlib import Path


def read_prose(path: Path) -> str:
    return re.sub(r"^```.*?^```", "", path.read_text(), flags=re.MULTILINE | re.DOTALL)


@functools.cache
def read_anchors(path: Path) -> set[str]:
    headings = re.findall(r"^#+ (.*)", read_prose(path), flags=re.MULTILINE)
    return {re.sub(r"[^\w -]", "", heading.lower()).replace(" ", "-") for heading in headings}


@functools.cache
def read_links(path: Path) -> list[tuple[Path, str]]:
    """Returns the target file and the anchor, possibly empty, of each relative link."""
    text = re.sub(r"`[^`]*`", "", read_prose(path))
    links = re.findall(r"\](?:\(|: )(?!\w+:)([^)#\s]*)#?([^)\s]*)", text)
    return [((path.parent / name if name else path).resolve(), anchor) for name, anchor in links]


def find_errors(path: Path) -> Iterator[str]:
    for target, anchor in read_links(path):
        if not target.exists():
            yield f"{path}: the link target {target} does not exist"
        elif anchor and anchor not in read_anchors(target):
            yield f"{path}: {target} has no heading #{anchor}"
    index_path = path.with_name("README.md")
    if path.parts[0] == "journal" and path != index_path:
        if (path.resolve(), "") not in read_links(index_path):
            yield f"{index_path} has no link to {path.name}"


if __name__ == "__main__":
    errors = [error for name in sys.argv[1:] for error in find_errors(Path(name))]
    sys.exit("\n".join(errors) or None)
