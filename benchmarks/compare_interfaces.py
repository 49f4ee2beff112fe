#!/usr/bin/python3
"""Times one connection over loopback through each interface, alternating them.

A peer program takes CERTIFICATE PRIVATE_KEY AUTHORITY SIZE and receives, after printing its
address. With ADDRESS SECONDS CODEC_INDEX appended it sends its standard input repeatedly, and
prints how many messages were delivered. The other end of each row is the C++ peer. The rows
named "consumer" are those of compare_consumers.py, on PostgreSQL and with multi-row inserts.
"""

import argparse
import functools
import json
import os
import random
import statistics
import subprocess
import sys
import tempfile
from collections.abc import Callable, Sequence
from pathlib import Path

import compare_consumers
from receipts import start_server

Arguments = Sequence[str | Path]
CODECS = ["none", "lz4", "zstd"]


@functools.cache
def make_payload(size: int) -> bytes:
    """Returns payment records that end with "x", which the receivers check."""
    generator = random.Random(size)
    text = bytearray()
    while len(text) < size:
        text += (
            f"<CdtTrfTxInf><PmtId><EndToEndId>{generator.getrandbits(64):016X}</EndToEndId></PmtId>"
            f'<IntrBkSttlmAmt Ccy="EUR">{generator.uniform(1, 5000):.2f}</IntrBkSttlmAmt>'
            f"<CdtrAcct><Id><IBAN>DE{generator.randrange(10**20):020}</IBAN></Id></CdtrAcct>"
            "</CdtTrfTxInf>"
        ).encode()
    return bytes(text[: size - 1]) + b"x"


class Benchmark:
    def __init__(self, build_directory: Path, directory: Path, seconds: int) -> None:
        self.programs = build_directory / "bin"
        self.command = self.programs / "pullwire"
        self.directory = directory
        self.seconds = seconds
        for arguments in (["ca"], ["issue", "sender", "receiver"]):
            self.run_command("cert", *arguments, "--directory", directory)

    def run_command(self, *arguments: str | Path) -> str:
        return subprocess.check_output([self.command, *arguments], text=True)

    def list_credentials(self, name: str) -> list[Path]:
        kinds = ("certificate", "private_key", "authority")
        return [self.directory / name / f"{kind}.pem" for kind in kinds]

    def measure_peers(self, sender: Arguments, receiver: Arguments, size: int, codec: str) -> float:
        receiver = [*receiver, *self.list_credentials("receiver"), str(size)]
        with subprocess.Popen(receiver, stdout=subprocess.PIPE, text=True) as process:
            try:
                assert process.stdout
                target = [process.stdout.readline().strip(), str(self.seconds)]
                target.append(str(CODECS.index(codec)))
                sender = [*sender, *self.list_credentials("sender"), str(size), *target]
                count = int(subprocess.check_output(sender, input=make_payload(size)))
                if process.poll() is not None:
                    sys.exit("the receiver failed")
                return count / self.seconds
            finally:
                process.kill()

    def measure_consumer(self, interface: str, size: int, _codec: str) -> float:
        benchmark = compare_consumers.Benchmark(self.programs, self.directory, self.seconds)
        case = compare_consumers.Case("PostgreSQL", size, 512, interface, "insert_row")
        with start_server(compare_consumers.SERVER_HOST) as server:
            return compare_consumers.measure_case(benchmark, server, case)[0]

    def measure_bench(self, size: int, codec: str) -> float:
        options = [f"--size={size}", f"--duration={self.seconds}", "--io-threads=1", "--json"]
        options.append(f"--compression={codec}")
        return float(json.loads(self.run_command("bench", *options))["messages_per_second"])

    def measure_files(self, size: int, codec: str) -> float:
        """Returns files per second from `send` into a directory, with its syncs."""
        with tempfile.TemporaryDirectory(dir=self.directory) as name:
            source, inbox = Path(name, "source"), Path(name, "inbox")
            source.mkdir()
            count = min(4000, 2**28 // size)
            for index in range(count):
                (source / str(index)).write_bytes(make_payload(size))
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
                        send.append(f"--compression={codec}")
                        try:
                            output = self.run_command(
                                "send", *send, "--receiver-name=receiver", "--json", source
                            )
                        finally:
                            process.terminate()
                finally:
                    process.kill()
            return count / float(json.loads(output.splitlines()[-1])["seconds"])


def list_rows(
    benchmark: Benchmark, build_directory: Path
) -> dict[str, Callable[[int, str], float]]:
    cpp = [build_directory / "bin/interface-peer-cpp"]
    python = [sys.executable, str(Path(__file__).parent / "interfaces/python_peer.py")]
    peers: dict[str, Arguments] = {
        "C": [build_directory / "bin/interface-peer-c"],
        "Python": [*python, "blocking"],
        "asyncio": [*python, "asyncio"],
        "Go": [build_directory / "bin/interface-peer-go"],
        "Java": compare_consumers.make_java_command(build_directory, "interfaces/JavaPeer.java"),
    }
    rows: dict[str, Callable[[int, str], float]] = {
        "C++": functools.partial(benchmark.measure_peers, cpp, cpp)
    }
    for name, peer in peers.items():
        rows[f"{name} sender"] = functools.partial(benchmark.measure_peers, peer, cpp)
    for name, peer in peers.items():
        rows[f"{name} receiver"] = functools.partial(benchmark.measure_peers, cpp, peer)
    for name in compare_consumers.list_consumer_commands(benchmark.programs):
        rows[f"{name} consumer"] = functools.partial(benchmark.measure_consumer, name)
    return rows | {"bench": benchmark.measure_bench, "send and receive": benchmark.measure_files}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--build", type=Path, default=Path("build/release"))
    parser.add_argument("--seconds", type=int, default=2)
    parser.add_argument("--repeats", type=int, default=3)
    parser.add_argument("--sizes", type=int, nargs="+", default=[2048, 2**20])
    parser.add_argument("--only", nargs="+", help="row names")
    parser.add_argument("--codecs", nargs="+", choices=CODECS, default=["none"])
    options = parser.parse_args()
    os.environ["PYTHONPATH"] = str(options.build / "python")
    print(
        "| Size | Interface | Codec | Messages/s | Range | MB/s | Of C++ |\n" + "| --- " * 7 + "|"
    )
    with tempfile.TemporaryDirectory() as directory:
        rows = list_rows(Benchmark(options.build, Path(directory), options.seconds), options.build)
        cases = [(name, codec) for name in options.only or rows for codec in options.codecs]
        for size in options.sizes:
            samples: dict[tuple[str, str], list[float]] = {case: [] for case in cases}
            for index in range(options.repeats):
                for name, codec in cases[::-1] if index % 2 else cases:
                    samples[name, codec].append(rows[name](size, codec))
            for (name, codec), rates in samples.items():
                median = statistics.median(rates)
                spread = f"{min(rates):,.0f} to {max(rates):,.0f}"
                figures = f"{median:,.0f} | {spread} | {median*size/1e6:,.0f}"
                baseline = samples.get(("C++ consumer" if "consumer" in name else "C++", codec))
                share = f"{median / statistics.median(baseline):.0%}" if baseline else ""
                print(f"| {size} | {name} | {codec} | {figures} | {share} |")


if __name__ == "__main__":
    main()
