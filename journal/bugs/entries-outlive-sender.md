# Entries of `read_outbox` were a use-after-free once their sender was destroyed

**Found by:** an independent tester (a model) of the outbox.

**Symptom:** SIGABRT from a freed mutex.

**Cause:** A message in the journal was returned with its original owner, which refers to the sender's buffer pool.

**Fix:** `read_outbox` copies the payloads.

**Test:** `BacklogTest.EntriesOwnTheirPayloadsAndOutliveTheSender`.

**Cost:** One copy per entry.
