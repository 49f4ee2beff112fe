# A backlog did not leave room for another connection's send buffer

**Found by:** an independent tester (a model) of the outbox.

**Symptom:** 4 MiB were left for a buffer of 16 MiB.

**Cause:** The share came from the filling connection's own buffer, and was halved.

**Fix:** It leaves the sum of the others' buffers, each at most an equal part of `max_size`.

**Test:** `OutboxSchedulerTest.ABacklogLeavesRoomForTheLargerSendBufferOfAnotherConnection`.

**Cost:** None.
