"""The commands of the Go and Java examples.

They use the build tree, unless PULLWIRE_GO_EXAMPLES names a directory with other builds of the Go
programs, or PULLWIRE_JAR another jar.
"""

import os
from pathlib import Path

from command_case import BIN_DIRECTORY, SOURCE_DIRECTORY, Argument

GO_DIRECTORY = Path(os.environ.get("PULLWIRE_GO_EXAMPLES", BIN_DIRECTORY))
JAR = os.environ.get("PULLWIRE_JAR", BIN_DIRECTORY.parent / "java/pullwire.jar")


def make_command(language: str, name: str) -> list[Argument]:
    """`language` is "go" or "java", and `name` is "gateway" or "aggregator"."""
    if language == "go":
        return [GO_DIRECTORY / f"go-{name}"]
    source = SOURCE_DIRECTORY / f"examples/java/{name.capitalize()}.java"
    class_path = f"{JAR}:/usr/share/java/postgresql.jar"
    return ["java", "-XX:TieredStopAtLevel=1", "-XX:+UseSerialGC", "-cp", class_path, source]
