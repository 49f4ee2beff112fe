"""Builds the extension with CMake. The library is linked into it statically.

PULLWIRE_EXTENSION names an extension that is already built, to be packaged instead.
PULLWIRE_BUILD_STORES=ON adds pullwire.sql, which needs libpq and SQLite.
"""

import os
import shutil
import subprocess
import sys
from pathlib import Path

from setuptools import Extension, setup  # type: ignore
from setuptools.command.build_ext import build_ext  # type: ignore


def compile_extension(build_directory: Path) -> Path:
    source_directory = Path(__file__).resolve().parents[2]
    options = ["-DPULLWIRE_BUILD_ALL=OFF", "-DPULLWIRE_BUILD_PYTHON=ON"]
    options += ["-DCMAKE_BUILD_TYPE=Release", f"-DPython_EXECUTABLE={sys.executable}"]
    options.append(f"-DPULLWIRE_BUILD_STORES={os.environ.get('PULLWIRE_BUILD_STORES', 'OFF')}")
    subprocess.run(["cmake", "-S", source_directory, "-B", build_directory, *options], check=True)
    subprocess.run(
        ["cmake", "--build", build_directory, "-t", "pullwire_python", "-j", str(os.cpu_count())],
        check=True,
    )
    return next(build_directory.glob("python/pullwire/_native*.so"))


class BuildWithCmake(build_ext):  # type: ignore
    def build_extension(self, extension: Extension) -> None:
        built = os.environ.get("PULLWIRE_EXTENSION") or compile_extension(Path(self.build_temp))
        destination = Path(self.get_ext_fullpath(extension.name))
        destination.parent.mkdir(parents=True, exist_ok=True)
        shutil.copy(built, destination)


setup(ext_modules=[Extension("pullwire._native", [])], cmdclass={"build_ext": BuildWithCmake})
