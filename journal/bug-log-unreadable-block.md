# One unreadable sector refused a whole outbox

**Found by:** an independent tester (a model) who followed the leads of the others.

**Symptom:** Each start failed with an I/O error for a block of the spare file that held no record.

**Cause:** Recovery scans both files to their ends, and failed at any error.

**Fix:** A block that fails three reads counts as zeros, so it costs what its damage would. With more than 32 such blocks the
device may have failed only for a while, so opening fails and salvages nothing. The receipt log shares this code.

**Test:** `OutboxGapTest.OneUnreadableBlockCostsNoRecord` and `AnUnreadableFileFailsTheOpeningAndChangesNothing`.

**Cost:** None.

**What remains:** An unreadable block of a segment is still retried, while its connection waits.
