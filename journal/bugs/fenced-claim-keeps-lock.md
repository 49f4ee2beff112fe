# A fenced claim kept the owner's row locked

**Found by** an independent tester (a model) of the stores.

**Symptom.** A former owner claimed, was told `fenced` and was paused. The new owner applied nothing for as long as the
pause lasted.

**Cause.** A claim locked before it compared the ownership, and only an attach terminates a holder.

**Fix.** `postgres::claim_receipts` first compares without a lock, and locks only what is not fenced. If a takeover
falls between the two steps, it aborts the transaction on the server, which frees the locks, and returns an error. A
savepoint was rejected: it hides the holder from the search by `xmax`.

**Tests.** `PostgresStore.AFencedClaimKeepsNoLock` and `AClaimThatIsFencedWhileItWaitsKeepsNoLock`.

**Cost and limits.** A third round trip for claims in the application's own transaction. The consumer and the receipt
writer end a fenced transaction at once, and are exposed only to a pause within that round trip.
