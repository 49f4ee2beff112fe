#!/usr/bin/python3
"""Times one connection over loopback through each interface, alternating them.

A peer program takes CERTIFICATE PRIVATE_KEY AUTHORITY SIZE and receives, after printing its
address. With ADDRESS SECONDS appended it sends, and prints how many messages were delivered.
"""

import argparse
import functools
import json
import os
import statistics
import subprocess
import sys
import tempfile
from collections.abc import Callable, Sequence
from pathlib import Path

Arguments = Sequence[str | Path]


class Benchmark:
    def __init__(self, build_directory: Path, directory: Path, seconds: int) -> None:
        self.command = build_directory / "bin/pullwire"
        self.directory = directory
        self.seconds = seconds
        for arguments in (["ca"], ["issue", "sender", "receiver"]):
            self.run_command("cert", *arguments, "--directory", directory)

    def run_command(self, *arguments: str | Path) -> str:
        return subprocess.check_output([self.command, *arguments], text=True)

    def list_credentials(self, name: str) -> list[Path]:
        kinds = ("certificate", "private_key", "authority")
        return [self.directory / name / f"{kind}.pem" for kind in kinds]

    def measure_peers(self, sender: Arguments, receiver: Arguments, size: int) -> float:
        receiver = [*receiver, *self.list_credentials("receiver"), str(size)]
        with subprocess.Popen(receiver, stdout=subprocess.PIPE, text=True) as process:
            try:
                assert process.stdout
                target = [process.stdout.readline().strip(), str(self.seconds)]
                sender = [*sender, *self.list_credentials("sender"), str(size), *target]
                count = int(subprocess.check_output(sender))
                if process.poll() is not None:
                    sys.exit("the receiver failed")
                return count / self.seconds
            finally:
                process.kill()

    def measure_bench(self, size: int) -> float:
        options = [f"--size={size}", f"--duration={self.seconds}", "--io-threads=1", "--json"]
        return float(json.loads(self.run_command("bench", *options))["messages_per_second"])

    def measure_files(self, size: int) -> float:
        """Returns files per second from `send` into a directory, with its syncs."""
        with tempfile.TemporaryDirectory(dir=self.directory) as name:
            source, inbox = Path(name, "source"), Path(name, "inbox")
            source.mkdir()
            count = min(4000, 2**28 // size)
            for index in range(count):
                (source / str(index)).write_bytes(b"x" * size)
            receive = [f"--credentials={self.directory}/receiver", f"--directory={inbox}"]
            receive += ["--listen=127.0.0.1:0", "--link-rate=100gbit", "--io-threads=1", "--json"]
            with subprocess.Popen(
                [self.command, "receive", *receive], stdout=subprocess.PIPE
            ) as process:
                try:
                    assert process.stdout
                    address = json.loads(process.stdout.readline())["addresses"][0]
                    with subprocess.Popen(["cat"], stdin=process.stdout, stdout=subprocess.DEVNULL):
                        send = [f"--credentials={self.directory}/sender", f"--to={address}"]
                        try:
                            output = self.run_command(
                                "send", *send, "--receiver-name=receiver", "--json", source
                            )
                        finally:
                            process.terminate()
                finally:
                    process.kill()
            return count / float(json.loads(output.splitlines()[-1])["seconds"])


def list_rows(benchmark: Benchmark, build_directory: Path) -> dict[str, Callable[[int], float]]:
    cpp = [build_directory / "bin/interface-peer-cpp"]
    c = [build_directory / "bin/interface-peer-c"]
    python = [sys.executable, str(Path(__file__).with_name("python_peer.py"))]
    pairs: dict[str, tuple[Arguments, Arguments]] = {
        "C++": (cpp, cpp),
        "C": (c, c),
        "Python receiver": (cpp, [*python, "blocking"]),
        "asyncio receiver": (cpp, [*python, "asyncio"]),
        "Python sender": ([*python, "blocking"], cpp),
        "asyncio sender": ([*python, "asyncio"], cpp),
    }
    rows: dict[str, Callable[[int], float]] = {
        name: functools.partial(benchmark.measure_peers, *pair) for name, pair in pairs.items()
    }
    return rows | {"bench": benchmark.measure_bench, "send and receive": benchmark.measure_files}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--build", type=Path, default=Path("build/release"))
    parser.add_argument("--seconds", type=int, default=2)
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--sizes", type=int, nargs="+", default=[2048, 4 * 2**20])
    parser.add_argument("--only", nargs="+", help="row names")
    options = parser.parse_args()
    os.environ["PYTHONPATH"] = str(options.build / "python")
    print("| Size | Interface | Messages/s | Range | MB/s |\n| --- | --- | --- | --- | --- |")
    with tempfile.TemporaryDirectory() as directory:
        rows = list_rows(Benchmark(options.build, Path(directory), options.seconds), options.build)
        names = options.only or list(rows)
        for size in options.sizes:
            samples: dict[str, list[float]] = {name: [] for name in names}
            for index in range(options.repeats):
                for name in names[::-1] if index % 2 else names:
                    samples[name].append(rows[name](size))
            for name, rates in samples.items():
                median = statistics.median(rates)
                spread = f"{min(rates):,.0f} to {max(rates):,.0f}"
                print(f"| {size} | {name} | {median:,.0f} | {spread} | {median*size/1e6:,.0f} |")


if __name__ == "__main__":
    main()
