"""Checks what was observed of `pullwire send` and `receive` against docs/command.md."""

from collections import defaultdict
from dataclasses import dataclass
from typing import NamedTuple


class Version(NamedTuple):
    """One content under one "<sender>/<name>"."""

    name: str
    digest: str


@dataclass(frozen=True)
class Observation:
    """The kinds, in the order in which they were observed:

    written: a producer has closed it.         handed: a program started, or `receive` printed it.
    taken: a program succeeded, or it was found in the directory.
    confirmed: `send` printed "delivered" or exited with 0.
    denied: `send` said that a pipe was not taken.    removed: its source is gone.
    stuck: it was still waiting after the faults had ended.
    crashed: a command ended with a status that no fault explains.
    """

    kind: str
    version: Version
    file_id: str = ""
    is_flagged: bool = False


def check_observations(observations: list[Observation]) -> list[tuple[str, Version]]:
    """Returns each broken rule with its subject."""
    violations = []
    seen: dict[str, set[Version]] = defaultdict(set)
    file_ids: dict[Version, str] = {}
    versions: dict[str, Version] = {}
    for observation in observations:
        kind, version = observation.kind, observation.version
        rules = {
            "content that no producer completed": kind in ("handed", "taken")
            and version not in seen["written"],
            "confirmed before it was taken": kind == "confirmed" and version not in seen["taken"],
            "removed before it was taken": kind == "removed" and version not in seen["taken"],
            "no progress": kind == "stuck",
            "crash": kind == "crashed",
        }
        if kind == "handed":
            is_repeat = version in seen["handed"]
            rules["unflagged repeat"] = is_repeat and not observation.is_flagged
            file_id = observation.file_id
            rules["one file with two ids"] = file_ids.setdefault(version, file_id) != file_id
            rules["two files with one id"] = versions.setdefault(file_id, version) != version
        violations += [(rule, version) for rule, is_broken in rules.items() if is_broken]
        seen[kind].add(version)
    return violations + [("denied and taken", item) for item in seen["denied"] & seen["taken"]]
