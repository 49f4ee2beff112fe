# Refused sends grew memory without bound while the disk hung

**Found by:** an independent tester (a model) of the outbox.

**Symptom:** 242 MiB after 1,570,000 calls of `send` with a timeout of 0.

**Cause:** Each call took a sequence and left a cancellation in the queue of the writer, which no limit counted.

**Fix:** Unstored sequences are limited to 65,536, or to as many as `send_buffer` has room for.

**Test:** `OutboxSchedulerTest.WithdrawnMessagesAreBoundedWhileAWriteHangs`.

**Cost:** None.
