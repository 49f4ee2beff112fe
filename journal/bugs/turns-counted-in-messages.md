# Small messages of a slow application delayed another sender for a minute

A turn of the admission, and what a connection keeps when the queue is cut, are limited to the number of messages that the application needs ahead of it.

This supersedes the floors of [the first fix](slow-application-long-queue.md).

**Symptom.** In seed 13056517 of the simulator, a distant sender had no outcome for 60 s while the application settled about five messages per second.

**Cause.** The queue's target, a turn and a connection's kept part were each at least 64 KiB. That is 128 small messages, or 25 s of that application's work, for each sender.

| Option | Longest stall of the seed |
| --- | --- |
| Before | Over 60 s |
| The floors follow the measured need in bytes | 26.3 s. One message of 4 KiB makes room for 24 small ones. |
| The target follows the bytes; turns and kept parts follow the measured need in messages (chosen) | 19.4 s |

**Fix.** `MemoryLedger` measures the application in bytes and in messages. A message uses at least 64 KiB divided by the needed count of its turn, so
nothing changes above 512 messages per second, or for batches of 43 or more. The target keeps a floor of 1.5 s of work, up to 64 KiB, for the round trips of a distant sender.
A hand-over costs one more atomic addition per batch.

**Not built: a rotation of senders in `DeliveryQueue`.** These are arguments, not measurements. The sender first waits for admission, which a rotation does not shorten.
A rotation by message spreads each batch over many connections, and so over many rows of the store. A rotation by turns repeats the order that the admission has made.

**What remains.** The rate is known only after three seconds in which the queue was never empty, and a flood from before is cut only then. Messages that are parked behind a released one
leave the queue, which probably restarts that measurement: in the seed, the first cut came after 16 s. A rotation would shorten that part of the wait.

**Tests.** `SlowApplicationTest`: `SmallMessagesDelayAnotherSenderOnlyBriefly`, `EveryBacklogOfSmallMessagesAdvances` and `OccasionalLargerMessagesDoNotLengthenTheTurns`.
`DistantSenderOfSmallMessagesKeepsTheApplicationBusy` guards the throughput. Of 3,000 fault seeds from 77,000,000, none failed and none stalled for 16 s.
