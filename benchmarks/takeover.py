#!/usr/bin/env python3
"""Time a standby's takeover from a primary that is killed or paused under load, on loopback.

It runs the programs of examples/ledger. DATABASE is the path of a new SQLite file, or the
connection string of an empty PostgreSQL database; the `ledger` table is left for inspection.
"""

import argparse
import contextlib
import os
import random
import selectors
import signal
import subprocess
import sys
import tempfile
import time
from pathlib import Path

# An outcome that arrives this soon after the signal may have come from the primary.
IN_FLIGHT_SECONDS = 0.2
TIMEOUT_SECONDS = 6.0


class Trial:
    """A primary, a standby and the gateways, which end with `stack`."""

    def __init__(self, arguments: argparse.Namespace, stack: contextlib.ExitStack) -> None:
        self.stack, self.bin_directory = stack, arguments.bin_directory.resolve()
        self.directory = Path(stack.enter_context(tempfile.TemporaryDirectory()))
        prefix = f"gw{random.getrandbits(32):08x}"
        names = [f"{prefix}-{index}" for index in range(arguments.gateways)]
        for command in (["ca"], ["issue", "primary", "standby", *names]):
            program = [self.bin_directory / "pullwire", "cert", *command]
            subprocess.run(program, cwd=self.directory, check=True, capture_output=True)
        receivers = []
        aggregators = []
        for name in ("primary", "standby"):
            program_name = f"{arguments.store}_aggregator"
            aggregator = self.start_program(program_name, name, "127.0.0.1:0", arguments.database)
            assert aggregator.stdout
            receivers += [name, aggregator.stdout.readline().decode().strip()]
            aggregators.append(aggregator)
        self.primary = aggregators[0]
        self.selector = stack.enter_context(selectors.DefaultSelector())
        for name in names:
            load = [str(10**9), str(arguments.rate)]
            gateway = self.start_program("durable_gateway", name, name, *load, *receivers)
            assert gateway.stdout
            self.selector.register(gateway.stdout, selectors.EVENT_READ)

    def start_program(self, program: str, name: str, *arguments: str) -> subprocess.Popen[bytes]:
        files = [f"pki/{name}/{file}.pem" for file in ("certificate", "private_key", "authority")]
        process = subprocess.Popen(
            [self.bin_directory / program, *files, *arguments],
            cwd=self.directory,
            stdout=subprocess.PIPE,
            stderr=subprocess.DEVNULL,
        )
        self.stack.enter_context(process)
        self.stack.callback(process.kill)
        return process

    def wait_for_outcomes(self, min_delay: float) -> list[float]:
        """Return, in order, when each gateway first printed an outcome after `min_delay`."""
        start = time.monotonic()
        delays: dict[int, float] = {}
        while len(delays) < len(self.selector.get_map()):
            events = self.selector.select(0.1)
            elapsed = time.monotonic() - start
            if elapsed > TIMEOUT_SECONDS:
                break
            for key, _ in events:
                if not os.read(key.fd, 1 << 16):
                    sys.exit("a gateway has exited")
                if elapsed > min_delay:
                    delays.setdefault(key.fd, elapsed)
        return list(delays.values())


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("store", choices=["sqlite", "postgres"])
    parser.add_argument("database", metavar="DATABASE")
    parser.add_argument("--signal", choices=["KILL", "STOP"], default="KILL")
    parser.add_argument("--trials", type=int, default=5)
    parser.add_argument("--gateways", type=int, default=60)
    parser.add_argument("--rate", type=int, default=25, help="batches a second of each gateway")
    parser.add_argument("--bin-directory", type=Path, default=Path("build/release/bin"))
    arguments = parser.parse_args()
    if arguments.store == "sqlite":
        arguments.database = os.path.abspath(arguments.database)
    for _ in range(arguments.trials):
        with contextlib.ExitStack() as stack:
            trial = Trial(arguments, stack)
            if len(trial.wait_for_outcomes(1 + random.random())) < arguments.gateways:
                sys.exit("not every gateway reached the primary")
            trial.primary.send_signal(signal.Signals[f"SIG{arguments.signal}"])
            delays = trial.wait_for_outcomes(IN_FLIGHT_SECONDS)
        if len(delays) < arguments.gateways:
            print(f"{len(delays)} gateways had an outcome within {TIMEOUT_SECONDS} s", flush=True)
        else:
            print(f"first outcomes after {delays[0]:.2f} to {delays[-1]:.2f} s", flush=True)


if __name__ == "__main__":
    main()
