# Both copies of a small commit were in one disk block

**Found by:** independent testers (models) of the outbox and of its known limits.

**Symptom:** One zeroed 4 KiB block left a message without a completion, lost an outcome for good, or revived a removed or
cancelled message.

**Cause:** Commits had no separator between the two copies of their records, to halve their size.

**Fix:** At least 4,096 bytes of payloads or zeros lie between the copies. Earlier builds read such a block unchanged.

**Test:** `OutboxGapTest.OneZeroedBlockCostsNoRecord` and `LostCommitsChangeNoIdAndHideNoLoss`.

**Cost:** A small commit writes 8 KiB instead of 4 KiB, still in one synced write, so checkpoints come twice as often.
