# An unlisted stream is the outbox's own only with proof

A stream that the store has and the outbox does not list raises `outbox_behind`, unless a listed stream with a receipt follows it, or the outbox remembers its id and end.

This page supersedes [replacement-taken-for-forgotten-stream](bugs/replacement-taken-for-forgotten-stream.md) and
[predecessor-taken-for-replacement](bugs/predecessor-taken-for-replacement.md).

## The problem

An outbox lists only its last 8 finished streams. It took every stream with lower sequences for one of its own, with an exception for its first 256
streams, and an exception to that after a report. A backup that returned after both ends were wiped therefore missed `outbox_behind`
(`RestoreAfterWipingBothEndsIsNotReported`, and seed 42040282).

## What was tried

| Step | Result |
| --- | --- |
| Proof is a listed stream that follows in the store, or one of the latest 256 ids | Missed a late receipt in a stream that had been registered early (seed 14857) |
| An attach moves each stream that can still get receipts above the unlisted ones | 1 of 20,000 seeds failed, with a needless report (seed 13227) |
| Pending streams do not count toward the 256 | Fixes that seed. It had 449 pending starts, which displaced 47 finished ones. The first guess had been that it needed an exemption. |
| A listed stream with only cancellations is a proof too | Wrong. Such a stream has no index row, so a replacement registers *below* it. A directed test missed the report; 30,000 random seeds had not shown it. |
| Only a stream with a receipt is a proof, and the outbox also remembers the streams that it has seen proven | Chosen. Without the second half, 256 starts with only cancellations would raise a false report with no rollback at all. |
| The outbox remembers each stream's end too | Chosen. An id alone does not show that a copy has continued the stream. |
| An attach reads one more index row for each listed stream that was ever moved | Chosen. A copy had moved and settled 8 or more listed streams, which filled the rows that the original read (seed 5325053). |
| A stream in a gap between two listed ones needs the same proof | Chosen. Such gaps exist only beyond 1,024 streams. |

Stream ids that name their outbox were not built: the discarded future of a restored outbox would have that name too.

## The one needless report

If the store is restored to a time before the remembered streams, an intact outbox gets `outbox_behind`, always together with `receipts_lost`, and with true
tags. [rollback.md](../docs/contributors/rollback.md#outbox_behind) has the proof that a bounded state must either do this or miss a report. The oracle accepts
exactly that case: the store was rolled back, has a receipt from before the outbox's latest 256 streams, and has none from its latest 8.

The same holds once after an upgrade. An earlier release remembered its first 256 streams and listed its last 8. If none of those 8 has a receipt and the store's latest are not among the first 256,
request and reply equal those of a backup that returns after both ends were wiped, which must be reported. Test: `OutboxBehindTest.UpgradedOutboxKnowsOnlyItsEarliestStreams`.

A store from the time of a wiped predecessor also raises the report again. That one is true, since the outbox lacks those messages.

## The latest 8 are a sample

A reply shows only the latest 8 unlisted streams. A rollback is still reported, because a stream that gets a receipt is above all that its outbox lacks, and
so is everything after it. What can stay hidden is further progress of a second running copy, after its report: a late receipt in a stream behind 8 that were
already reported. No seed has shown it. `LateReceiptTest` builds the case, and checks that a resubmission of that message is flagged. Showing it would take a write
counter for each connection, which a restore rewinds, or an unbounded list at the sender.

## A false report without a rollback

Seed 5113238 raised `outbox_behind` for a message that no application had seen. It had expired in the queue, and was on its way back to the I/O thread when the
next start attached. The receiver took every message outside the queue for handed over. A stream now records the end of what was handed over.
