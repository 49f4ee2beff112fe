# A released message waited for the delay of later, evicted ones

**Found by.** An independent tester (a model) of the receiver.

**Symptom.** The application held message 0 and deferred the next 80 MB by an hour. After `release()`, message 0 did not
come again.

**Cause.** An eviction took all delayed messages of the connection, and blocked all its ordered messages, earlier ones
too.

**Fix.** An eviction takes only the messages with a long wait and those ordered behind them, and blocks from the first
of them. Pulling them again leaves the connection's other queued messages in place, and first lets its oldest partial
message complete, which would otherwise restart at every retry.

**Tests.** `ReleaseOrderTest.ReleasedMessageDoesNotWaitForALaterEvictedOne`.

**Cost.** An evicted message can be late by the transfer time of one message.
