"""The checker of the command's audit, and a short run. run_command_audit.py makes long ones."""

import os
import random
import signal
import subprocess
import sys
import tempfile
import unittest
from pathlib import Path

from command_case import TIMEOUT, wait_until
from command_checker import Observation, Version, check_observations
from command_nodes import Node, has_stopped

FIRST, SECOND = Version("gw/x", "1"), Version("gw/x", "2")
WRITTEN, TAKEN = Observation("written", FIRST), Observation("taken", FIRST)
HANDED = Observation("handed", FIRST, "id")


class CheckerTest(unittest.TestCase):
    def test_flagged_repeat_passes(self) -> None:
        repeat = Observation("handed", FIRST, "id", is_flagged=True)
        claims = [Observation("confirmed", FIRST), Observation("removed", FIRST)]
        self.assertEqual(check_observations([WRITTEN, HANDED, repeat, TAKEN, *claims]), [])

    def test_unflagged_hand_over_after_a_flagged_one_fails(self) -> None:
        repeat = Observation("handed", FIRST, "id", is_flagged=True)
        violations = check_observations([WRITTEN, repeat, HANDED])
        self.assertEqual(violations, [("unflagged repeat", FIRST)])

    def test_each_rule_can_fail(self) -> None:
        other_file = [Observation("written", SECOND), Observation("handed", SECOND, "id")]
        cases = {
            "content that no producer completed": [Observation("taken", SECOND)],
            "confirmed before it was taken": [HANDED, Observation("confirmed", FIRST), TAKEN],
            "removed before it was taken": [HANDED, Observation("removed", FIRST), TAKEN],
            "unflagged repeat": [HANDED, HANDED],
            "one file with two ids": [HANDED, Observation("handed", FIRST, "other", True)],
            "two files with one id": [HANDED, *other_file],
            "denied and taken": [Observation("denied", FIRST), TAKEN],
            "crash": [Observation("crashed", FIRST)],
            "no progress": [Observation("stuck", FIRST)],
        }
        for rule, observations in cases.items():
            violations = check_observations([WRITTEN, *observations])
            self.assertEqual([broken_rule for broken_rule, _ in violations], [rule])


class NodeTest(unittest.TestCase):
    def start_node(self, script: str) -> Node:
        directory = Path(self.enterContext(tempfile.TemporaryDirectory()))
        node = Node(directory, "gw", random.Random(0))
        process = subprocess.Popen(
            [sys.executable, "-uc", script],
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            process_group=0,
        )
        node.processes = [self.enterContext(process)]
        self.addCleanup(node.kill)
        return node

    def test_node_that_is_not_paused_gets_no_sigcont(self) -> None:
        node = self.start_node(
            "from signal import *; pthread_sigmask(SIG_BLOCK, [SIGCONT]); print(); input(); "
            "exit(SIGCONT in sigpending())"
        )
        [process] = node.processes
        process.stdout.readline()
        self.assertTrue(node.try_resume())
        process.communicate(b"\n", TIMEOUT)
        self.assertEqual(process.returncode, 0)

    def test_child_that_has_left_the_process_group_is_resumed(self) -> None:
        node = self.start_node(
            "import subprocess; child = subprocess.Popen('cat', start_new_session=True); "
            "print(child.pid); child.wait()"
        )
        child_id = int(node.processes[0].stdout.readline())
        self.addCleanup(os.kill, child_id, signal.SIGKILL)
        node.send_signal(signal.SIGSTOP)
        os.kill(child_id, signal.SIGSTOP)
        wait_until(lambda: has_stopped(child_id))
        wait_until(node.try_resume)
        self.assertFalse(has_stopped(child_id) or has_stopped(node.processes[0].pid))


class FaultTest(unittest.TestCase):
    def test_directory_and_program_under_random_faults(self) -> None:
        namespace = ["unshare", "--map-root-user", "--mount"]
        audit = [sys.executable, "run_command_audit.py", "--seed-count=2", "--steps=150"]
        result = subprocess.run([*namespace, *audit], capture_output=True, text=True)
        self.assertEqual(result.returncode, 0, result.stdout + result.stderr)
        for name in ("handed", "confirmed", "removed", "fault KILL", "fault full", "fault damage"):
            self.assertRegex(result.stdout, rf"\d {name}\n")
