# An upgraded or sparsely restored outbox did not drain on a full disk

**Found by:** independent testers (models) of the operations and of the outbox.

**Symptom:** No outcome in 20 to 30 s, and `storage_failed` with ENOSPC.

**Cause:** The size of a file was taken for its allocation, which a sparse copy refutes. An outbox of an earlier format has no
reserve, so its journal could neither grow nor be checkpointed.

**Fix:** Opening allocates the holes of both files, and no message is stored until that has succeeded. A journal of an earlier
format takes the space for a commit from its spare file. Outcomes that shrink the state need no reserve.

On XFS, `cp` shares the extents with its copy, so opening also unshares them. Only a run on XFS shows that; a copy that is made
while the sender runs shares them until the next opening.

**Test:** `SparseOutboxTest.OpeningAllocatesTheHolesOfARestoredJournal` and
`OutboxGapTest.AnOutboxWithoutAReserveDrainsOnAFullDisk`.

**Cost:** Two more syncs per opening.

**A regression of this fix,** found by an independent tester (a model) of the operator's tools: on a full XFS disk an outbox drained only
5 messages a second, because `fallocate` there needs free space even for an allocated range. A file without holes and shared extents is
no longer allocated again. `PosixFile.AllocatedRangeNeedsNoFreeSpace` imitates that.

**What remains:** An old journal still waits for space if its spare file is used up before its state fits into the rest.
