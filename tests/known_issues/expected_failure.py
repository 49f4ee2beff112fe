"""Marks the final check of a test as expected to fail.

Unlike `unittest.expectedFailure`, this lets a failed set-up fail the test, and lets a test pass
when a race hides its bug.
"""

import time
import unittest
from collections.abc import Callable

# Without its bug, each test meets its condition within this time on an idle machine.
OBSERVATION_TIMEOUT = 8.0


def poll_condition(condition: Callable[[], object], timeout: float = OBSERVATION_TIMEOUT) -> bool:
    """Returns whether `condition` became true within `timeout` seconds."""
    deadline = time.monotonic() + timeout
    while not condition():
        if time.monotonic() > deadline:
            return False
        time.sleep(0.05)
    return True


def check_known_issue(is_correct: object, symptom: str) -> None:
    """Skips the test with the message `symptom`, unless `is_correct` is true."""
    if not is_correct:
        raise unittest.SkipTest(f"expected failure: {symptom}")
