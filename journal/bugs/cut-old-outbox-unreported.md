# A cut outbox of release 0.1.0 opened without a report

**Found by** `TruncationIsRefusedOrHarmless`, and an independent tester (a model) of upgrades.

**Symptom.** A journal of format 1 that was cut behind its checkpoint opened as an older outbox, without `storage_damaged`. So did one of format 2 that was cut behind a large checkpoint, or extended as its error advised.

**Cause.** A crash can leave the same bytes, so these files cannot be refused, and the import took them for intact.

**Fix.** Every such cut removes the seal, which an intact journal lacks only after a crash or on a full disk. The import now reports a missing seal as possible damage.
The opening leaves the seal of an old journal as it is, so that a failed import neither hides the evidence nor creates it.

**Cost.** One report that may be a false alarm, if release 0.1.0 had crashed during a commit. The report names no messages, because the file has no trace of them.

**Test.** `EarlierOutboxFormat.NoCutLosesAnythingWithoutAReport`.
