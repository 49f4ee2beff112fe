# One gateway's slow uplink moved other gateways' lanes

**Found by:** An independent tester (a model) of sessions.

**Symptom:** A gateway with a backlog behind a narrow uplink made its own lanes and those of other gateways move, with repeated messages.

**Cause:** The member's median wait was taken over connections, and one gateway has up to 33.

**Fix:** Each sender counts once, with its longest wait.

**Cost:** A member with fewer than four busy senders reports no median, so their lanes move only for their own waits.

**Tests:** `DelayReporterTest.ConnectionsOfOneSenderCountOnce`.
