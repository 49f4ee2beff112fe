# A copy of the outbox hid a loss of receipts

- **Found by** an independent tester (a model) of the documented limits.
- **Symptom.** After a restore of the receipts, a copy delivered three confirmed messages again. Neither end got `receipts_lost`.
- **Cause.** An attach compared only the present verdicts.
- **Fix.** When the owner or the instance of a durable outbox changes, each stream row gets a `PendingMark`: an id and the exposed sequences
  without a verdict. Every reply lists the ids, and the outbox stores them ahead of any outcome of that attachment. An outbox that confirms a
  marked sequence without knowing the mark had its outcome from before it, when the store had no verdict, so that receipt was lost.
  A history of owner tokens would have missed a backup taken within one ownership, and gives no ranges.
- **Test.** `LostRecordTest.LossIsReportedAlthoughACopyHasDeliveredTheMessageAgain` and
  `test_loss_is_reported_after_a_copy_has_delivered_the_message_again`.
- **Cost.** Such an attach writes the rows of its pending streams, in the same transaction; a mark takes about 12 bytes. Earlier builds refuse the
  row. Both ends must be upgraded.
- **Remaining.** A row keeps 8 marks of 16 ranges each. A restore that brings back a displaced mark can overstate the loss, as seed 6000800 did before repeated attaches ceased to displace any.
- **A regression,** found by an independent tester (a model) of this fix: an attach to an empty store left the outbox only 16 ids, so the intact store then reported a
  false loss. After a `receipts_lost` it now keeps all of them while their streams are listed. `AttachReports.IntactStoreReportsNoLossAfterAnEmptyOneDisplacedManyMarks`.

## Three more ways to hide it

| Found by | The loss was hidden when | Fix | Test |
| --- | --- | --- | --- |
| The simulator, seed 11003460 | The message was stored after the original had made its attach request, so the mark ended before it. | A mark has no upper bound. Each new one takes its sequences out of the earlier ones. | `AttachReports.MarkCoversMessagesThatWereStoredAfterTheRequest` |
| An independent tester (a model) of the attach fixes | A row with 8 marks took no further one for the same messages. | It always does; an emptied mark makes room. | `AttachReports.RowWithEightMarksGetsAnother` |
| The same tester | The restore was in place, behind a paused owner, so no attach made a mark before the second receipt. | The outbox returns the latest mark of its last reply. If the store lacks it and has those sequences in an earlier mark, their receipts were lost. | `CheckGapTest.CopyHearsOfItsLostReceipt` |

**Cost.** Every change of owner or instance of a durable outbox now writes the row of its last stream, in the same transaction, and that row keeps about 20 more bytes.
A request has up to 64 former ids instead of 16. A restore to a backup from before more attaches than that can still overstate the loss, which now includes all that
the forgotten attach's ownership had settled.
