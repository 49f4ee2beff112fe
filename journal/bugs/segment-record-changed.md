# An outbox with a segment from f70f2ae was refused as corrupt

**Found by:** an independent tester (a model) of the operator's tools.

**Symptom:** After the upgrade, each opening failed with `corrupt_storage`.

**Cause:** [Another fix](unordered-waits-in-backlog.md) added a field to record 23, and no fixture had that record.

**Fix:** Record 23 has its former fields again, and the longer record is 24.

**Test:** `Fixture.OutboxWithSegmentRecord23`, on files that f70f2ae wrote.

**Cost:** None.
