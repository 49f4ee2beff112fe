# A sender whose memory was reverted heard `delivered` for messages that never arrived

**Found by:** an independent tester (a model) of the reports, with QEMU snapshots.

**Symptom:** After a virtual machine was reverted with its memory, `send --remove` deleted 10 new files that existed nowhere else.
Neither end got a report.

**Cause:** A stream id was drawn only at a start, so the sequences were used again and got the outcomes of the discarded run. Both
ends saw evidence and clamped it.

**Fix:** Five things now prove a revert: an ack of a packet that was never sent, with which the receiver answers old packet
numbers; two authentic packets with one number, which it reports in its window; an outcome, or a received sequence in an attach
reply, beyond all that the process has announced; and a stored completed sequence beyond its own. The last three allow for a copy
of the outbox whenever the store's previous attach may not have been this process's. The connection then moves its messages after
the last one with an outcome to a new stream, syncs that, flags all pending messages, and attaches as a new instance, which raises
`outbox_behind`. Completions keep the ids that `send` returned. The new id includes the clock, since the random source was
reverted too. Requiring only that a message was transmitted does not suffice: the receiver drops the new message as a duplicate of
the one that it holds.

**Test:** `RevertTest`, which replays a deployment up to the snapshot and connects the copy to the original. The fault simulation
requires that no other fault is taken for a revert.

**Cost:** Three reply parameters and a window flag, which earlier builds ignore. A first version repeated every message that was pending in
the snapshot. Now a message keeps its id if an ack arrived after it was stored, or if the store's last attach has the same fingerprint: the
time at which the last message was accepted, appended to the attach number. Any other pending message cannot be told from a later one, so it
may arrive again, flagged, under another id; the alternative is a false `delivered`.

## Second fix: fingerprints

**Found by:** the developer of the first fix; the case of a live session by the developer of this one.

**Symptom:** A false `delivered` if the session was gone and the sender had sent as many messages as its discarded run, if either run
had restarted, or if the session lived and every packet with a used number was lost.

**Cause:** All evidence was positions.

**Fix:** Each message has a fingerprint, chained to its predecessor's. The store keeps both ends of each unbroken chain and a
geometric sample, in the transaction of the verdict, and the receiver does the same for what it holds. No outcome of an attach counts
before those match the pending messages; the last match is where the new stream begins, also in a recovered stream. Within a session,
each ack has a sum over the authentication tags that arrived, which replaces the check of packet numbers. A closed sender stores
where its stream ended, so any later message of it proves a revert. The positional checks stay for receivers of 6d4566f and for
cancellations, which have no fingerprint.
The check of the stored completed sequence is gone: a copy of the outbox could raise it, and was then taken for a revert (seed 2100468).

A `Receipt` cannot grow without a new soname, so its owner token carries the fingerprint.

**Test:** `RevertTest.SenderWithoutItsSession*`, `SenderLosesEveryPacket*`, `MessageThatWasInFlight*`, `RevertRestartTest`,
`FingerprintChain`.

**Cost:** 11 bytes per message and about 8 per ack on the wire, 8 per message in the outbox, and up to about 160 in a stream's row
(480 with many gaps). No further store write. One more outbox commit when a sender closes with unacknowledged messages, and one more
attach after a revert. A claim is fenced by its epoch and 56 bits of the token instead of 128.

**What remains:** Let the discarded run settle n messages after the snapshot. Execution 1: the sender is reverted, stores one new
message with sequence k, and is killed before any receiver has answered. Execution 2: the outbox is restored from a backup whose last
message is that run's k. The two outboxes differ only in that message, and k can be any of the n. Execution 2 must hear `delivered`
however old the backup is, and execution 1 must not, so the store would need a fingerprint of every message for ever: 14 GB a day at
40,000 messages/s. [A later fix](killed-reverted-sender.md) decides what happens without a sample among the pending messages. For the same reason a message that was
unacknowledged in the snapshot, and has no sample at or after it, comes again, flagged, under a new id.

Later bugs of this fix have their own pages:

- [After a memory revert, an outcome in a packet without an ack was believed](outcome-without-ack.md)
- [A sender kept 4 bytes per packet with a receiver of 6d4566f](old-receiver-grows-sender.md)
- [After a memory revert, fragments of two messages were joined](revert-joins-two-payloads.md)
- [After a memory revert, new messages got the verdicts of cancelled ones](revert-inherits-cancellations.md)
- [A receipt for 256 or more messages hid a memory revert](large-receipt-lacks-fingerprint.md)
- [Verdicts that outlasted a restart of PostgreSQL lost their fingerprints](adopted-verdicts-lose-fingerprints.md)
- [A reverted sender was killed](killed-reverted-sender.md)

Not tested: with several paths, an ack of one path counts for messages that took another.
