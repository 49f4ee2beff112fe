# Outcomes stayed on a reply path that was cut one way

**Found by** a developer (a model), in work that was never released. Its test fails on `6d4566f` too.

**Symptom.** With the primary path cut towards the sender and a faster backup, only 371 of 1,000 messages with replies
had an outcome 3 s after the load ended.

**Cause.** The answers to the backup's probes carried all acks in time, so the dead path never timed out, and outcomes
came only at the rate of those probes.

**Fix.** The receiver sends a packet on the reply path with each packet on another. If only the others arrive for an ack
timeout, the sender names another reply path.

**Test.** `OutageTest.OutcomesWithRepliesLeaveAReplyPathThatIsCutOneWay`.
