# A `touch` of a running sender's outbox hid a later memory revert

**Found by:** an independent tester (a model) of the revert fixes, with QEMU.

**Symptom:** After `touch outbox/*`, a snapshot, a revert and a kill, a message that never arrived was `delivered`.

**Cause:** [The stamp](killed-reverted-sender.md) is the modification time of `outbox.stamp`, and was read only at the opening. The next start found another one, and took every
stored message for a backup's, also those from long after the `touch`.

**Fix:** Before it commits messages, the outbox compares the stamp, and sets the file's time back if that has changed. A `touch` after the last such commit still looks like a restore by `cp -r`.

**Test:** `TouchedOutboxTest`.

**Cost:** One descriptor, and one `fstat` for each commit of messages.
