# One unreadable sector refused a whole outbox

**Found by:** an independent tester (a model) who followed the leads of the others.

**Symptom:** Each start failed with an I/O error for a block of the spare file that held no record.

**Cause:** Recovery scans both files to their ends, and failed at any error.

**Fix:** It passes over up to 32 unreadable blocks in a retired file or beyond the end of an undamaged log. The receipt log shares
this code. A first version treated every unreadable block as damage; another tester showed that a transient error then destroyed
an intact message.

**Test:** `OutboxGapTest.AnUnreadableBlockFailsTheOpeningOnlyIfItMayBeInUseAndLosesNothing`.

**Cost:** None.

**What remains:** A lasting error in a used block fails each opening until the file is replaced by a copy with zeros there. An
unreadable block of a segment is retried, while its connection waits.
