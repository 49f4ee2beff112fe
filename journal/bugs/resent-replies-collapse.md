# Replies stalled under loss and reordering, and flooded a slow downlink

**Found by:** an independent tester (a model) of the outbox (loss), one of the recorded histories (reordering), and the simulator
(slow downlink).

**Symptom:** With replies and 1% loss, a backlog of 150,000 messages got no outcome for up to 51 s. Reordering alone stopped a
connection after about 1 MB of replies.

**Cause:** Outcomes were repeated go-back-N against a cumulative index. The sender applied a frame that came after a gap but did
not count it, and the next rewind waited 500 µs for each unacknowledged run. Replies do not merge, so each lost packet cost
seconds. A rewind also sent the whole log unpaced, which caused the next loss.

**Fix:** The sender keeps the set of received indexes, and each status names the latest range above the gap. The receiver repeats
only frames that have timed out. It sends from an allowance that acknowledgements refill and losses halve, so a sender that
acknowledges nothing gets 4 KiB per timeout.

**Test:** `ReplyBacklogTest`, four cases, each of which fails without the fix. Ten of each 1,000 fault seeds end with a burst of
5,000 replies.

**Cost:** Two trailing fields in the connection status, which earlier builds ignore. With such a sender, all frames after a loss
are repeated within the allowance.
