# `receipts_lost` compares states, not histories

`receipts_lost` names the confirmed messages for which the store has no verdict, or another verdict than the sender had.

This page supersedes the marks of [copy-hides-lost-receipts](bugs/copy-hides-lost-receipts.md), and closes
[loss-reported-for-stored-receipt](bugs/loss-reported-for-stored-receipt.md).

## The problem

A restore of the store can be hidden if a copy of the outbox settles the lost messages again. Marks found that: at each change of owner, a stream row
recorded which sequences had no verdict, and the outbox remembered the ids of the marks that it had seen. They erred both ways. The simulator had a false
report in 6 of 100,000 seeds, and missed reports after repeated restores (seeds 42036704 and 42093839).

The earlier page proved that these executions cannot be told apart. Its three proofs assume that a request has no verdicts. That assumption was a choice.

## Options

| Option | Result |
| --- | --- |
| Keep the marks, and widen one at its bound of 16 ranges | A false report (seed 3861) |
| Keep the marks, and cut one at its bound | Hides a loss (seed 42093839) |
| Marks without a bound | Still missed a second restore that brings a withdrawn message's effect back |
| Compare only the presence of a verdict | 2 of 5,000 seeds failed: the store had a verdict, but not the sender's |
| One lineage of attaches for both reports | Not built. It needs a bound, and would err there as the marks did. |
| **The request has the sender's verdicts** | Chosen. No failure of this report in 70,000 fresh seeds. |

The request has the latest 128 ranges that were not consumed, which is as many rejections as a stream row keeps. Everything else that is confirmed was
consumed. The summary is in the attach state, and the outbox queues that ahead of the outcomes.

## Costs

- A lost receipt that was stored again with the same verdict is no longer reported. The ledger then has the effect once, so there is nothing to reconcile.
  The Python test of that case now expects no report, and a second one expects the report for a rejection. They are
  `test_receipt_that_a_copy_has_stored_again_is_not_lost` and `test_loss_is_reported_after_a_copy_has_got_another_verdict`, and replace the script `copy_hides_lost_receipts`.
- Verdicts before the latest 128 ranges, or from before the upgrade, are checked only for presence.
- Each commit restates the attach state at any size. With the earlier limit of 4 KiB, damage could keep an outcome without its summary, which gives a false report.
- Each outcomes frame with a rejection changes the attach state. The first version queued every such state, so a hung disk could collect one for each of
  65,536 pending messages. A new state now replaces one that still waits, so a commit has one for each connection.

## A `forgotten` verdict

At first a `forgotten` verdict in the store never counted as different, because counting every one would repeat acknowledged reports to each backup. That missed a loss: the store is restored,
an older copy of the outbox withdraws a delivered message, and the newer outbox returns. A row now keeps its latest 128 ranges that became `forgotten` while they were pending, and an attach reports
each once if the sender had a true verdict for it. Test: `ReceiptIsLostIfAnOlderCopyHasWithdrawnItsMessageSince`.

## Found on the way

- **A copy dropped the original's reply** (seed 5114237). A write took the sender's completed sequence for every stream, although a copy's sequences beyond a
  stream's listed end are other messages. The value is now limited to that end. Test: `LostRecordTest.CopyDropsNoReplyOfAMessageThatItLacks`. Its first version passed
  with the bug planted, because the write that drops replies needs the copy to close.
- **`later_tags` could omit a tag before their last.** The list now ends at the first settled message without a tag. That alone was not enough: 128 later
  rejections turn its verdict into `forgotten`, which looks like a withdrawal, and the list went on without an error. The row now keeps the range of such messages.
  This fits the one failure of the audit (seed 9203), whose records were not kept. Test: `RandomTagsTest`.
- **A receiver's list ended early without an error,** since only a length of 1,024 showed a cut. The report now has a flag.
- **A false `outbox_behind`** (seed 1000600001570 at `8569e57`). A restore removed the receipts of an outbox's early streams, and an older copy stored them again, so their indexes followed
  those of the listed streams. The rule went by the index although the outbox remembered those streams. A remembered stream now counts as its own at any index. Test: `OutboxBehindTest.FollowsFromThePositions`.
