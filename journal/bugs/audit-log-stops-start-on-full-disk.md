# An endpoint with an audit log did not start on a full disk

**Found by.** An independent tester (a model) of the operator's tools.

**Symptom.** Each start failed with "No space left on device", so the outbox that filled the disk never drained.

**Cause.** A start wrote the previous segment's index and an opening block, and failed with either.

**Fix.** A start needs only the name of its segment: readers already report a segment without a block as a gap, and scan one without
an index. The opening block is retried before the later ones, and its failure is logged and counted like theirs.

**Tests.** `RunsOnAFullDiskStartAndBecomeAGap`, `StartOnAFullDiskIsRecordedOnceSpaceIsFree`.

**Open.** A file system that takes no further name, such as a full XFS, still stops the start. Starting there would leave a log that looks
complete.
