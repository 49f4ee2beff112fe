# After a memory revert, new messages got the verdicts of cancelled ones

**Found by:** an independent tester (a model) of [the fingerprints](reverted-sender.md), with QEMU.

**Symptom:** Three messages without an expiry ended as `unknown` and were never handed over. The revert was not reported.

**Cause:** A cancellation stored no fingerprint, and an empty list counted as a match.

**Fix:** A cancel frame has the fingerprint of its last message, and the receiver's own rejections store theirs.

**Test:** `RevertTest.NewMessagesDoNotInheritCancellations`.

**Cost:** 10 bytes per cancel frame.
