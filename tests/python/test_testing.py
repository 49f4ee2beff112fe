"""pullwire.testing"""

import unittest

import pullwire
from command_case import TIMEOUT
from pullwire.testing import TestPair


class TestPairTest(unittest.TestCase):
    def test_forces_outage_redelivery_and_rejection(self) -> None:
        with TestPair() as pair:
            pair.set_outage(True)
            pair.connection.send(b"first")
            pair.connection.send(b"second")
            self.assertRaises(pullwire.Timeout, pair.force_redelivery, 0.1)
            pair.set_outage(False)
            pair.force_rejection(7, "forced", TIMEOUT)
            pair.force_redelivery(TIMEOUT)
            message = pair.receiver.receive(TIMEOUT)
            assert message is not None and message.redelivered
            message.consume()
            pair.sender.flush(TIMEOUT)
            codes = [completion.rejection_code for completion in pair.sender.poll_completions(0)]
            self.assertCountEqual(codes, [7, 0])
