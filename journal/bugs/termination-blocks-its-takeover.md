# A takeover's termination got no connection, or blocked the takeover

**Found by** two independent testers (models), of the consumer and of suspicious code.

**Symptom.** With the two connections that the manual asks for, a standby with four I/O threads did not take over from a paused primary for 52 s.
A `VACUUM FULL` of the whole database, which alone takes 0.2 s, stopped a group for 15 to 20 s.

**Cause.** Two attaches took both connections, so the statement that ends their blocker got none.
That statement also ran on the waiting transaction's own thread. If it queued behind the `VACUUM`, which waited for that transaction, only `statement_timeout` ended the cycle.

**Fix.** A second write or takeover starts only if the pool has a further connection for reads. Terminations run on a thread of their own, and a request expires when its transaction stops repeating it.

**Option that was not built.** A `lock_timeout` on the termination would not cover the start of its connection, which also waits for the catalog.

**Tests.** `PostgresPool.ConcurrentTakeoversLeaveOneOfTwoConnectionsForTheTermination` and `PostgresTermination.ATakeoverDoesNotWaitForItsBlockedTermination`.

**Cost.** One more thread for each store. With only two connections, writes and attaches run one at a time.
