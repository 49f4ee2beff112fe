# Fingerprints decide whose verdict a sender hears

A sender takes a verdict only if a fingerprint proves that it is for the sender's own message, gives a message a new id only if a fingerprint proves the
opposite, and reports `unknown` between the two.

This page supersedes [the reverted sender](bugs/reverted-sender.md), [the killed one](bugs/killed-reverted-sender.md),
[the touched outbox](bugs/touch-hides-revert.md) and [the extended receipt](bugs/extended-receipt-hides-revert.md).

## The problem

A gateway that is reverted with its memory gives the ids of its discarded run to new messages. At 639a5f2 six detectors decided when a verdict could be believed
without a matching fingerprint: acks that followed the message, the modification time of `outbox.stamp`, stream ends that a close had stored, a fingerprint inside the
attach number, the position that the process had announced, and a stored set of unverified sequences. Each had been added for one failure, and each had its own.
An ack of one path verified messages that had taken another, and a copy of the outbox looked like a backup. In 3,000 random histories with one revert and two paths
(28,012 messages), that build gave 1,230 false `delivered`, 466 repeats under a new id, 205 messages without an outcome, and 243 `unknown`.

## The rule

A fingerprint is a CRC of its predecessor's, the time, the tag, the size and the first 4 KiB of the payload. Equal values at one sequence therefore mean equal histories
up to there, as equal terms do in Raft's log.

1. The receiver and its store keep *runs*: consecutive messages of one history, with the fingerprints of both ends and a geometric sample. An attach reply lists
   them as ranges, and each outcome run carries one fingerprint.
2. A consumed or rejected verdict counts only if a fingerprint at or after its message, in its run, matches. The absence of a fingerprint proves nothing.
   A cancelled verdict needs no proof, because no message with that id took effect.
3. A message moves to a new stream only if a fingerprint at or before it differs, and the receiver can have no later message of this sender in that stream.
4. Within one attach, the receiver ends the session when two adjacent messages are of different histories. That is why the receipt of a batch's last message can prove the
   whole batch. `claim_receipts` refuses the receipt of any other.
5. The sender syncs the sequences for which a receiver may have other messages, before it transmits. A later attach takes a confirmed message as proof of the earlier
   ones of its run, and must not do so for one that ended as `unknown`.

One exception remains. A message that a release before 639a5f2 stored has no fingerprint, so no proof can exist. It takes its verdict unless its stream continues
beyond the outbox. Answering `unknown` there would affect every upgrade with a missed outcome, and only a revert of the earlier release can make the verdict false.

## What failed

**The first version of the rule trusted a verdict unless the receiver marked it.** It gave no false outcome in the 3,000 histories, with 4,109 `unknown`. Reading it showed
five holes, which those histories could not reach:

| Hole | Effect | Now |
| --- | --- | --- |
| A chain dropped its oldest entries above 32, and a reply above 1,024. | The next entry proved the dropped messages. | What a bound removes has no proof. |
| A row without any fingerprint had no mark. | A receipt that lost its fingerprint hid a revert. | The same |
| An unordered message of the reverted run passed a gap, so one stream had both histories. | It moved to the new stream, and was repeated under a new id. | Rule 3 |
| The predecessor was checked only among queued messages, and not the successor. | A batch could cover both histories. | Rule 4 |
| A message that was dropped without a verdict stayed in its run. | Its replacement was taken for the discarded message. | Dropping it splits the run. |

**Marking what the old bounds drop was not enough.** An application that settles out of order makes one run for each gap, and so did each extended receipt and each cancel frame. After
33 of them, a missed ack and a restart of the receiver would have given `unknown` without any revert. Extended receipts and cancel frames now join their neighbours, a chain drops completed
runs first, and the bounds are 16,384 runs. A row already grows with each gap, for its verdicts.

**Those bounds were still too low.** On real processes, 15,000 runs of two or more messages gave 15,900 `unknown`, since each run took two ranges of the reply. A reply that is too long now joins
the ranges of each run first. A chain of 32,768 entries was also less than the gaps of 65,536 pending messages need, and it now has 196,608.

**Checking new messages against everything that the receiver has** can loop: after an attach has found two histories in a stream, a message in a gap still names a predecessor that the receiver
lacks. The check therefore covers one attach, and the sender compares all that came before.

**A fingerprint for every message** would turn these `unknown` into exact outcomes. It takes 14 GB a day at 40,000 messages/s, for as long as backups live. It can be added later under the same rule.

## What the fault simulator found

Reverts now meet the other faults in `pullwire-lab faults`. The first 16,000 such histories and the ordinary seeds found five faults of the library:

| Fault | Fix |
| --- | --- |
| An outcome carried the fingerprint of a confirmed message that was still in the backlog, which was taken for a revert. | Confirmed messages count as compared. |
| So was that of a verdict that the receiver had kept through a restart of its database. | The sender attaches again to compare it. |
| Dropping a message whose predecessor was unknown left the earlier ones without a proof: `unknown` after a mere restart. | Such a message stays in its run. |
| A reverted sender took an ack of its discarded run for its own, because a lossy path made the ack's digest incomparable. The message never completed. | After 5 s in which the sender waits for the outcome of an incomplete message, the receiver revokes its window. |
| Two copies of a reverted outbox each moved a message to a random stream, so it arrived under two new ids. | The new stream's id is derived from the old one, the sequence and the fingerprint. |

The script `old_outcomes_become_unknown` required exact outcomes for the backup of a running sender. `BackupOfAStoppedSenderHearsItsOriginalOutcomes` and `PartialRestoreLooksLikeARevert` replace it.

## Costs and limits

- The first version left repeats under a new id after a second rollback, and two false outcomes that were only argued. [The store records each move](stream-moves.md) closes them.
- A backup of a running sender hears `unknown` for its pending messages after the last sample, if its stream continued. That backup and a killed, reverted sender can differ only in their last
  message, at any sequence, so no smaller record tells them apart. `outbox.stamp` guessed from file times, and is gone. An opening ignores a leftover file. `PartialRestoreLooksLikeARevert` tests the safe answer.
- `Receipt` has a field for the fingerprint. It used to be XORed into the owner token, which left 56 of its 128 bits to fence a claim.
- A sender that is reverted after its receiver has crashed does not know what the discarded run transmitted. It [flags what it had accepted before the detach](bugs/revert-hides-transmission.md).
- A row of 6d4566f has no fingerprints, but a gateway of 639a5f2 could use that receiver. Its missed outcomes are `unknown` after an upgrade (10 of 10), where 639a5f2 gave `delivered`.
  Believing such a row would also believe the discarded run of a gateway that was reverted before the upgrade.

## Damage that destroys a fingerprint

**The problem.** A gateway had missed its outcomes, and damage then destroyed a later segment or both copies of a later commit. The receiver's next sample after the
intact messages was that of a destroyed message, so nothing could prove them: 23 of 280 were `unknown` on real processes. `DestroyedRecordTest` reproduced it in the simulator, with
213 `unknown` before a destroyed segment, 165 before a commit of 500 messages, and 3 before six commits of 10. All are 0 now.

**The rule.** The journal keeps a copy of each fingerprint outside the block that has its message, and no copy needs a sync of its own.

- A receiver can have only the first 65,536 pending messages of a connection. The commit that brings a segment within that distance copies its fingerprints. That is the commit which writes
  the segment, or one that syncs outcomes, and so precedes the transmission. The copies take 4 bytes for each of those messages and for one more segment, whatever the size of the backlog.
- A commit restates the fingerprints of the resident messages that the previous commit stored, and at least those of the last 64 sequences. A sender without a backlog restates only the few that are in flight.

The restating costs less than the noise of a loaded machine. A commit of one message of 2,000 bytes and one outcome, with 20 messages in flight on tmpfs, took a median of 16.5 µs of CPU with and without it
(five alternating runs of 100,000 commits: 15.9 to 19.8 µs with it, and 15.9 to 18.1 µs without). The copying of a segment reads its headers once, and was not timed.

| Option that was not built | Reason |
| --- | --- |
| The receiver keeps a fingerprint for each unconfirmed message. | It would survive any damage at the sender. But an extended receipt has one fingerprint for its batch, and each write of a stream row would grow with the messages in flight. |
| The journal has the fingerprints of all segments. | An outbox of 128 GiB would hold up to 2 GiB of them in memory. |
| Each segment has the fingerprints of its predecessor. | The loss of two adjacent segments, as after a mistaken `rm`, would bring the `unknown` back. |
| An unsynced file beside each segment | A power loss can destroy it, and is a usual reason for a missed outcome. |
| The journal has only each segment's last fingerprint. | The receiver's run can end anywhere inside the segment. |

**A false `delivered` that this work found.** A destroyed message has no fingerprint, so it took any verdict, silently. It then counted as confirmed, and so as a proof of the earlier messages of its run. After a revert,
an earlier message that the receiver still held got the discarded run's verdict (`VerdictOfADestroyedMessageProvesNoEarlierOne`). A range whose fingerprint the sender cannot compare is now synced as ambiguous, like a foreign one.

**Another one that a review found.** A range can also end at a confirmed, ambiguous message whose fingerprint the sender has dropped. A pending message in it ended as `unknown`, and then proved the earlier ones
of another state of the store (`UnknownOutcomeProvesNoEarlierMessage`). Marking the whole range at the attach gave needless `unknown` outcomes, so such a message now becomes ambiguous when it gets an outcome without a proof.

**What stays undecidable.** Let the receiver have no sample from an intact message `m` up to the first destroyed one, and let the damage also destroy the copies of the fingerprints that it has sampled after `m`.
In execution A, the sender stores and transmits all of these messages, and is killed. In execution B, a discarded run transmits the same messages as in A. The sender is reverted to just before `m`, stores other messages, and is killed
before it hears from the receiver. Call A' the execution A with the messages of B's reverted run. The sender's disks after A' and B are equal, and the receiver's rows differ only in fingerprints that the sender has lost. For a suitable
content of the destroyed messages these are equal too, since a CRC can take any value. `delivered` is true of `m` in A' and false in B, so only `unknown` is right. `MessagesAreUnknownIfTheCopiesAreDestroyedToo` runs B.
That takes the loss of a segment and of the journal's copy, of consecutive commits with over 64 messages, or of the last commit, which nothing restates. A full disk defers a segment's copy, so that the drain goes on.
