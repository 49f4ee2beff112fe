# An attach with many gaps occupied the receiver for quadratic time

**Found by** a developer (a model), who profiled a test that had come close to its timeout under sanitizers.

**Symptom.** `SenderLimitsTest.ClaimedReceiptsGrowTheStoreNoFasterThanAttachesMay` spent 86% of 6.8 s in `memmove`, half of it in
code that runs on an I/O thread, where other senders wait.

**Cause.** `IntervalSet::subtract` erased each range from the front of a vector.

**Fix.** It appends the remaining ranges.

**Test.** `IntervalSetTest.SubtractsMillionsOfRanges`.
