# The audit log listed no gap after a restore into a running endpoint

**Found by** an independent tester (a model).

**Symptom.** Two of four records were missing without a gap, when the restored log had as many blocks as the run had written.

**Cause.** The writer continued its block numbers in the new directory, and readers see a gap only where the numbers jump.

**Fix.** Reopening the directory always skips a number.

**Test.** `AuditPathChange.RestoredLogWithEqualBlockNumbersHasAGap`.
