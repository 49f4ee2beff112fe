# One pending message refused all sends after 1,024 later starts

**Found by:** an independent tester (a model) of the outbox.

**Symptom:** `limit_exceeded` with one pending message.

**Cause:** An attach had to list contiguous streams, so the finished ones behind a pending message were never forgotten.

**Fix:** At the limit, opening forgets those, and the attach leaves gaps, which must be confirmed.

**Test:** `BacklogTest.FinishedStartsBehindAPendingMessageDoNotCountTowardTheLimit`.

**Cost:** A receiver of 6d4566f refuses a request with gaps, so such an outbox, which could not send before, waits until its
receiver is upgraded. A loss of the receipts of the forgotten streams is not reported.
