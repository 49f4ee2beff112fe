"""Runs `pullwire send` and `receive` under seeded faults, and checks their promises for files.

PULLWIRE_BIN_DIRECTORY=build/release/bin PYTHONPATH=tests/support \\
    unshare --map-root-user --mount python3 tests/audit/run_command_audit.py --seed-count 64

The namespace lets each node have a small disk of its own. A seed fixes the mix of faults and files,
but not the timing. A failed run keeps its logs.
"""

import argparse
import functools
import os
import random
import shutil
import signal
import subprocess
import sys
import tempfile
import time
from collections import Counter
from concurrent.futures import ProcessPoolExecutor
from contextlib import ExitStack, suppress
from multiprocessing import get_context
from pathlib import Path

from command_case import COMMAND, TIMEOUT
from command_checker import Observation, Version, check_observations
from command_nodes import Node, ReceiverNode, SenderNode

SENDER_MODES = {"gw0": "watch", "gw1": "watch", "gw2": "batch", "gw3": "pipe"}
STEP_INTERVAL = 0.04
# A signal can arrive before the command has installed its handlers.
EXPECTED_STATUSES = (0, 1, -signal.SIGKILL, -signal.SIGTERM, -signal.SIGINT, -signal.SIGHUP)


class Audit:
    def __init__(self, directory: Path, seed: int, stack: ExitStack) -> None:
        self.generator = random.Random(seed)
        # The number of draws from `generator` depends on the timing; that from this one does not.
        self.fault_generator = random.Random(seed)
        for arguments in (
            ["ca"],
            ["issue", "--role=receiver", "agg"],
            ["issue", "--role=sender", *SENDER_MODES],
        ):
            command = [str(COMMAND), "cert", *arguments]
            subprocess.run(command, cwd=directory, check=True, stdout=subprocess.DEVNULL)
        for name in ("agg", *SENDER_MODES):
            (directory / name).mkdir()
            subprocess.run(
                ["mount", "-t", "tmpfs", "-osize=48m", name, directory / name], check=True
            )
            stack.callback(subprocess.check_call, ["umount", "--lazy", directory / name])
        self.receiver = ReceiverNode(directory, self.generator, runs_program=seed % 2 == 1)
        self.senders = [
            SenderNode(self.receiver, name, mode, self.generator)
            for name, mode in SENDER_MODES.items()
        ]
        self.nodes: list[ReceiverNode | SenderNode] = [self.receiver, *self.senders]
        for node in self.nodes:
            stack.callback(node.kill)
        self.observations: list[Observation] = []
        self.counts = Counter[str]()
        # When each paused or full node recovers.
        self.recovery_times: dict[Node, float] = {}

    def observe_and_restart(self) -> None:
        ended_nodes = [node for node in self.nodes if not node.is_running()]
        claims = [claim for sender in self.senders for claim in sender.collect_claims()]
        for sender in self.senders:
            self.observations += sender.observations
            sender.observations = []
        self.observations += [*self.receiver.collect_observations(), *claims]
        for node in ended_nodes:
            if node.processes and (status := node.processes[-1].poll()) not in EXPECTED_STATUSES:
                self.observations.append(Observation("crashed", Version(node.name, str(status))))
            self.counts["starts"] += 1
            node.start()

    def recover_nodes(self, now: float) -> None:
        for node, recovery_time in list(self.recovery_times.items()):
            if recovery_time <= now:
                (node.disk / "ballast").unlink(missing_ok=True)
                if node.try_resume():
                    del self.recovery_times[node]

    def fill_disk(self, node: Node) -> None:
        with suppress(OSError), (node.disk / "ballast").open("ab", buffering=0) as ballast:
            while True:
                ballast.write(bytes(2**20))

    def damage_partial_files(self) -> None:
        """Replaces them while the receiver is down: a program that it left keeps its input."""
        self.receiver.kill()
        for path in list(self.receiver.disk.glob("inbox/.partial/*/*")):
            content = path.read_bytes()
            cut = self.generator.randrange(len(content) + 1)
            zeroed = content[:cut] + bytes(len(content[cut : cut + 4096])) + content[cut + 4096 :]
            path.unlink()
            self.counts["damaged partial files"] += 1
            if replacement := self.generator.choice([zeroed, zeroed, content[:cut], b""]):
                with suppress(OSError):
                    path.write_bytes(replacement)

    def inject_fault(self) -> None:
        node = self.fault_generator.choice([self.receiver, *self.nodes])
        kind = self.fault_generator.choice(
            ["KILL", "KILL", "TERM", "INT", "HUP", "STOP", "full", "damage"]
        )
        self.counts[f"fault {kind}"] += 1
        if kind == "damage":
            self.damage_partial_files()
        elif kind == "full":
            self.fill_disk(node)
        else:
            node.send_signal(signal.Signals[f"SIG{kind}"])
        if kind in ("STOP", "full"):
            self.recovery_times[node] = time.monotonic() + self.generator.uniform(0.05, 1.5)

    def run_faults(self, step_count: int) -> None:
        for _ in range(step_count):
            self.observe_and_restart()
            self.recover_nodes(time.monotonic())
            self.generator.choice(self.senders).produce_file()
            if self.fault_generator.random() < 0.15:
                self.inject_fault()
            time.sleep(STEP_INTERVAL)

    def drain_files(self) -> None:
        """Every file must now get through, without a restart by the audit."""
        for node in self.nodes:
            node.injects_faults = False
        deadline = time.monotonic() + 2 * TIMEOUT
        while True:
            self.recover_nodes(float("inf"))
            for sender in self.senders:
                sender.finish_writer()
            self.observe_and_restart()
            left = [
                Version(f"{sender.name}/{name}", "")
                for sender in self.senders
                for name in [*os.listdir(sender.source), *sender.waiting_files]
            ]
            if not left or time.monotonic() > deadline:
                self.observations += [Observation("stuck", version) for version in left]
                return
            time.sleep(STEP_INTERVAL)


def run_seed(seed: int, step_count: int) -> Counter[str]:
    directory = Path(tempfile.mkdtemp(prefix=f"command-audit-{seed}-"))
    with ExitStack() as stack:
        audit = Audit(directory, seed, stack)
        audit.run_faults(step_count)
        audit.drain_files()
    failures = dict(reversed(check_observations(audit.observations)))
    for path in directory.glob("*.err"):
        if any(text in path.read_text() for text in ("Sanitizer", "invariant", "terminate called")):
            failures["crash"] = Version(path.name, "")
    for rule, version in failures.items():
        print(f"seed {seed} ({directory}): {rule}: {version.name} {version.digest}", flush=True)
    if not failures:
        shutil.rmtree(directory, ignore_errors=True)
    counts = audit.counts + Counter(
        item.kind + (" flagged" if item.is_flagged else "") for item in audit.observations
    )
    counts["failed runs" if failures else "passed runs"] += 1
    return counts


def main() -> int:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawTextHelpFormatter
    )
    parser.add_argument("--first-seed", type=int, default=0)
    parser.add_argument("--seed-count", type=int, default=8)
    parser.add_argument("--steps", type=int, default=500, help=f"of {STEP_INTERVAL} s each")
    parser.add_argument("--jobs", type=int, default=1)
    options = parser.parse_args()
    seeds = range(options.first_seed, options.first_seed + options.seed_count)
    # A spawned worker derives a receiver address of its own.
    with ProcessPoolExecutor(options.jobs, get_context("spawn")) as executor:
        run = functools.partial(run_seed, step_count=options.steps)
        counts = sum(executor.map(run, seeds), Counter[str]())
    for name, count in sorted(counts.items()):
        print(f"{count:10} {name}")
    return 1 if counts["failed runs"] else 0


if __name__ == "__main__":
    sys.exit(main())
