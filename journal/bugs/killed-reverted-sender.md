# A sender that was reverted with its memory and then killed heard a false `delivered`

**Found by:** the developer (a model) of [the fingerprints](reverted-sender.md), as their limit. An independent tester (a model) showed with QEMU that a discarded run of 8 messages suffices.

**Symptom:** The reverted sender stored a new message and was killed before any receiver had answered. Its next start heard `delivered` for that message, which never arrived.

**Cause:** [The two executions](reverted-sender.md) of a revert and a restore need different answers, and the sender assumed the restore. A volume snapshot of execution 2 has the
same inodes and times as execution 1, so "no false `delivered`" and "any backup hears its original outcomes" cannot both hold for it.

**Fix:** The first of them wins. If a recovered stream continues at the receiver, its messages after the last matching fingerprint end as
`unknown`, which is true in both executions. Sending them again under new ids would double the effect in execution 2. That applies only
to messages that were stored in these very files: `outbox.stamp` changes when the outbox is copied or damaged, and the outbox of an
earlier release has none. `rsync` skips that file, but gives the journal a modification time that differs from its change time.
A first version used the stamp file's change time; an independent tester (a model) of this fix showed that any earlier `chmod` or hard link then hid a revert.
Without a rollback no stream continues beyond its outbox, so a kill or a power loss changes no outcome.

**Test:** `RevertedSenderIsKilledFarBehindItsDiscardedRun`, `CopiedBackupFarBehindItsStreamGetsItsOutcomeAfterTwoStarts`, `OutboxStampTest`.

**Cost:** Overwriting only the journal files, without their times, looks like a volume snapshot. After either, the operator deletes `outbox.stamp`, or gets `unknown` for some pending messages. One more file, and two
syncs when it is created.

**What remains:** If the outbox is also copied between its last stored message and the next attach, the restore is assumed. The two executions then
have the same bytes in new files. A `chmod` or `chown` leaves the inodes and times of `cp -a` over the existing files, and a `touch` those of `cp -r`, so
they cannot be told from a restore either. The only other answer, `unknown`, would be that of every restored backup of a running sender.
[Rejections for the size](revert-inherits-rejection.md) and [extended receipts](extended-receipt-hides-revert.md) have their own fixes.
