# `receipts_lost` names a message that the store has

- **Found by** the simulator, in 6 of 100,000 seeds and in three others. [Comparing states](../receipts-lost-compares-states.md) has closed it.
- **Symptom.** The report lists a message for which the store has a receipt, though not the one that gave its outcome.
- **Cause.** An outbox had the outcome after an attach whose [mark](copy-hides-lost-receipts.md) the store lacks, and the store has the message in an earlier mark.
  That rule finds a loss behind a paused owner. With it switched off, the first seven seeds below pass, and `CheckGapTest.CopyHearsOfItsLostReceipt` fails.

Each kind has an execution with the same rows and the same request, in which the only receipt of the outcome is gone. A request has no verdicts, so the remaining receipt may
also be a rejection of a message that was reported as `delivered`. The report therefore stays in both.

| Seeds | The execution with the false report | The one in which it is due |
| --- | --- | --- |
| 31009712, 31015751, 31065457, 31078744, 31096880 | A has m under mark 1. The sender moves to B, which has another store, and gets mark 2 and the outcome there. A settles m too, and the sender returns to A. | The same, and B loses its store before A settles m. Neither A nor the sender hears of that. |
| 13012460, 31013602 | A commit of m under mark 1 is in a backup, but a crash discards it. The next owner commits m under mark 2, which gives the outcome. The backup is restored. | The backup has mark 1 and no receipt, and m has its outcome under mark 2. After the restore, an owner that still holds m under mark 1 settles it: a paused one, or with a directory, one that was reverted with its memory. |
| 11008481, 41015100 | A copy delivers m at B, under a mark that the original never gets. The original has its outcome from A, and then attaches at B. | The original has its outcome from a store that is then wiped or replaced by B, where a copy delivers m. |

The first and the last kind need two stores behind one connection, and each move between those also raises true reports. The second needs a restore that discards a confirmed commit.

- **Tests.** `KnownAttachIssue.SecondStoreReportsAReceiptThatItHas`, `LateReceiptOfAFormerStoreIsReported` and `RestoreReportsAnUnacknowledgedReceipt`. The oracle excuses none of them.
- **Not traced.** Seeds 41033014, 42049938, 42057983, 42081112 and 42091686 have the same symptom.
