# A message whose `send` had timed out was delivered after the next start

**Found by:** an independent tester (a model) of the outbox.

**Symptom:** The disk stalled with the commit in flight, and the program exited. Its resubmitted batch was consumed twice.

**Cause:** The withdrawal was only in memory until a second commit.

**Fix:** Before `send` returns, another thread writes the withdrawal to `outbox.withdrawn`, without a sync. Opening and `inspect`
cancel what it names. Waiting for the commit instead would make the timeout useless on a hung disk, and a second, confirming
commit would only move the doubt.

Opening allocates that file, so that a full disk does not prevent the write.

**Test:** `StalledDiskTest.MessageWhoseSendTimedOutIsNotRecovered`.

**Cost:** One idle thread per directory outbox, and up to 100 ms more for such a timeout.

**What remains:** A power loss, or a file system that blocks that write too, can lose the file and keep the commit. The disk is
then the same as after a crash just before a successful return, so no design can tell them apart. The message is in
`pending_tags`, and arrives flagged.
