# A hand-over long after its ownership check was not flagged

**Found by.** A developer (a model), by reading the queue's checks.

**Symptom.** Only in a unit test: a `receive` call paused between its check and its hand-over, another receiver took the
connection, and the message came unflagged.

**Cause.** The age of the check was tested only in a call's last attempt. Otherwise the flag relied on the lease alone,
which another thread renews.

**Fix.** If the sender has alternatives, a hand-over more than `kReceiverLease` after the start of its check is flagged.

**Tests.** `DeliveryQueueTest.PauseAfterTheCheckIsFlaggedWithinALongLease`.

**Cost.** A store read of more than 0.4 s flags that batch of such senders.
