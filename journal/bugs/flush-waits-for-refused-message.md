# `flush` waited for messages that were never accepted

**Found by:** an independent tester (a model) who followed the leads of the others.

**Symptom:** Offline, `flush` timed out with no pending message after a `send` had timed out.

**Cause:** It waited for the receiver's answer to the cancellation that takes the place of a withdrawn or removed message.

**Fix:** It waits only for messages that will get a completion.

**Test:** `StalledDiskTest.FlushDoesNotWaitForAMessageWhoseSendTimedOut`.

**Cost:** None.
