# A move of one connection repeated and slowed the batches of all others

**Found by** runs of the main job on 37 machines, in which the group collapsed.

**Symptom.** PostgreSQL did more work for half of the rows, and 37% of its backends were idle in a transaction. One run's server log had 6,500 lines, mostly about workers that repeat their batches.
In a later run, about 100 completed drains a second were enough to keep the median at 530 ms instead of 45 ms.

**Cause.** A drain, a takeover or a withdrawal [recalls](../../docs/contributors/receipt-log.md) its streams, which fails the worker's next append. The worker then did three things, each for all connections:

1. It called `apply` again, which flagged every message of the batch.
2. Its checkout locked every connection of the batch, and so waited for the fold, which locks most of them. The first message of a new connection did the same at the new owner.
3. For a second it sent each append in a round trip of its own, with six more statements. With six recalls a second that never ended, and the workers committed only full batches.

**Fix.** The append is a transaction's first statement, so nothing of `apply` has run when it fails. The worker reads the recalls, claims again, and sends the statements that it already has.
It calls `apply` again only if a message of the batch is no longer granted. A checkout locks only the connections that the worker lacks; the third attempt locks all, so that steady withdrawals cannot starve a batch.
The second of slow commits is deleted. The recall and the append are unchanged, so fencing rests on the same entries as before, and no schema or format changes.

| Option | Why not |
| --- | --- |
| A drain takes the stream from the worker's memory, without a recall | It saves the failed append. But a machine that is reverted with its memory would have the stream again, and no entry would fence it. |
| The append passes unrelated recalls in the server | It needs a new function, and so an upgrade by the tables' owner, and its reads take predicate locks. |
| The append goes last | A takeover would wait for no transaction, but could not find a frozen worker that holds locks on the ledger. |
| No early append after a checkout either | Built. `NoMessageIsAppliedAfterTwoLockWaitsOfItsBatch` needs it: a checkout may have waited, and the expiry is checked after the append. |

**Cost and limits.** A commit gets no round trip. [A drain](../attach-cost.md) with the worker's next commit takes 4.1 ms of the server's CPU instead of 6.9 ms. The server still logs the failed append.
A recall still waits for the worker's open transaction. A takeover without a drain still [terminates](../../docs/postgresql.md#takeovers) a stalled one, whichever connections its messages have.

**Tests.** `PipelinedConsumerLog.ATakeoverOfAnotherConnectionRepeatsNoApply`, `ARecallForAnotherMessageRepeatsNoApply` and `ConsumerLog.TheCheckoutOfANewConnectionLocksNoOtherConnection`.
The second replaces a test that expected the repeated call.
