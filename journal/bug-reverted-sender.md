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

**What remains:** The evidence is positions, not contents. A revert goes unnoticed if its session is gone, the sender has
transmitted at least as many new messages as the discarded run before it attaches, and the store has no completed sequence of that
run beyond the snapshot. If either run restarted the process, it suffices to have stored that many. Closing this needs a
fingerprint of each message in the receipts.
