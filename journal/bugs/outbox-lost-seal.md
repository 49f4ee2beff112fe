# A journal that lost its seal had its segments deleted without a report

**Found by:** an independent tester (a model) of the outbox.

**Symptom:** After a cut to 4,096 bytes, opening unlinked a segment with three stored messages, and raised no event.

**Cause:** The seal was the only evidence of later commits, and it is next to them. Without damage, unknown segments count as
those of a failed commit.

**Fix:** The retirement in the other file repeats the seal's offset. Recovery uses it only if the seal is gone, so a backup that
copied the two files at different times is not taken for damage.

**Test:** `OutboxGapTest.LostCommitsChangeNoIdAndHideNoLoss`.

**Cost:** One more unsynced write of 4 KiB per commit.
