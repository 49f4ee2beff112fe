# A former owner stopped all gateways of the new owner

**Found by** an independent tester (a model) of the consumer and its ownerships.

**Symptom.** A primary was paused, lost its gateway, continued for a moment and was paused again. No gateway of the standby got another outcome for the 110 s observed.
If the primary's round trip to PostgreSQL rose to 7 s instead, a gateway that had never used it waited 8 to 18 s.

**Cause.** A write and a checkout locked the connection's row before they compared the ownership, and a fenced write also recalled the new owner's streams. Only an attach ended a stalled holder, and no further attach followed.

**Fix.** The statement that takes the locks skips each row whose value lacks the caller's owner token. A fenced write or checkout therefore locks and recalls nothing.
A fold, a late attach, or a write that loses its connection while it waits for the lock can still hold the row. After 500 ms, a write therefore ends the stalled transactions of the library in other processes.
It spares the application's own claims, which lack the [marker](takeover-watches-wrong-process.md).

**Option that was not built.** Reading the ownership before the lock costs a round trip, and the takeover can happen in exactly that round trip.

**Tests.** `ReceiptLog.OnlyTheOwnersWritesAndCheckoutsLockTheConnection`, `ReceiptLog.AFencedWriteDoesNotRecallTheNextOwner`, `PostgresTermination.AWriteEndsAPausedTransactionOfAnotherReceiver`
and `PostgresTermination.AWriteSparesTheApplicationsOwnTransaction`.

**Cost.** The lock's statement reads each connection row once more, in the same round trip. On a busy host, `pullwire-receipt-benchmark writes` took 47 to 56 µs for each write instead of 42 to 45 µs,
and with four threads 32 to 37 µs instead of 23 to 27 µs, in three alternating runs. A consumer's batches do not use that statement.
