# A sender stayed silent for 5 s after a long queue

**Found by:** `LaneTest.OverloadOfTheMembersDoesNotWiden`, once takeovers no longer hid it.

**Symptom:** After its receiver's link had recovered, a sender with credit and a backlog sent nothing for 5 s.

**Cause:** Its only path had timed out behind a queue of several seconds. The late acks of older packets then reset the count of timeouts and inflated the round trip, but did not make the path usable.
The later probes got no ack, and the next one waited for their inflated timeout.

**Fix:** A needed UDP path that has worked is probed at the poll interval while no ack arrives, also without a timeout.

**Cost:** One small packet for each poll interval in that state.

**Test:** That test, which fails without the fix.
