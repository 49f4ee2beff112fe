# After a memory revert, an outcome in a packet without an ack was believed

**Found by:** an independent tester (a model) of [the fingerprints](reverted-sender.md), with QEMU.

**Symptom:** A reverted gateway sent five messages while its outgoing packets were lost. All five were `delivered`, and none was handed over.

**Cause:** Only an ack has the digest that reveals a revert. The receiver reported the outcomes of the discarded run in packets without one.

**Fix:** Such an outcome counts only for messages that an ack has followed.

**Test:** `RevertTest.OutcomeOfTheDiscardedRunArrivesBeforeAnyAck`.

**Cost:** None was measured.
