# A backup that got a name had no `outbox_behind`

**Found by** the simulator's changes of the configuration, in seed 1100050244.

**Symptom.** An unnamed outbox was lost, and a new one delivered messages. The backup of the first was then restored, and got a name in the same start. It had no `outbox_behind`, which it would have had without the name.

**Cause.** An attach under a new name read the other unnamed outboxes' streams only if the outbox had no unnamed past. One with such a past was assumed to have compared them in its earlier starts.

**Fix.** That attach always reads them. As for an unnamed outbox, only a stream that is later than the outbox's own counts.

**Cost.** If two programs share a certificate, the one that gets a name can have one more `outbox_behind`, as at each of its starts before.

**Test.** `ConnectionOwnerTest.BackupThatGetsANameIsBehindTheOutboxThatFollowedIt`.

Seed 1100090372 had the same verdict and another cause. Its gateway never attached, because its handshakes waited for the idle budget of a backup uplink. That stall is a known issue.
