# A message that waited for a lock held up its worker's other gateways

**Found by** an independent tester (a model) of the stores.

**Symptom.** One locked account row raised the median latency of five other gateways from 5 ms to 5 s.

**Cause.** Each retry waited for `statement_timeout`, and followed the previous one within 1.3 s.

**Fix.** After a failure that took half of `statement_timeout`, retries and the halves of the batch get a `lock_timeout`
of 50 ms times the largest power of two in the delivery count; the 32nd, 64th and so on have none. A threshold of 0.5 s
starved a message on a busy row after one transient error. A repeated failure is also delayed by four times its
duration. A separate thread for retries was rejected: with one worker, `apply` may rely on running alone.

**Tests.** `ConsumerProgress.TheRetriesOfABlockedMessageWaitOnlyBriefly`.

**Cost and limits.** A message's first attempt still occupies its worker for `statement_timeout`. One whose statement is
slow without a lock takes a fifth of the worker's time, and waits up to 40 s for its retry. After a timeout, one whose
row is never free may need 32 retries.
