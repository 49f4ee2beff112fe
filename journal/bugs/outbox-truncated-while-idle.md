# A journal that was cut short while the sender was idle was not written again

**Found by:** an independent tester (a model) of the outbox.

**Symptom:** After a clean `close`, the next start failed with `corrupt_storage`, although all 20 messages had been in memory.

**Cause:** Only a commit checked the size of the file.

**Fix:** The sender also checks it at `close`, and every 5 s while its I/O thread has any work.

**Test:** `BacklogTest.CloseWritesAJournalAgainThatWasCutShortWhileIdle`.

**Cost:** One `fstat` every 5 s.
