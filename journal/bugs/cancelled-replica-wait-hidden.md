# `client_min_messages` hid a cancelled wait for a replica

**Found by** an independent tester (a model) of the clients.

**Symptom.** `apply` raised the setting to `error`, and an administrator cancelled the waiting `COMMIT`. The gateway heard `delivered`, and
the promoted replica lacked the row.

**Cause.** Only a warning shows that cancellation, and the store set the level once for each session.

**Fix.** The statement that precedes each `COMMIT`, and that of `claim_receipts`, lower it to `warning` for their transaction.

**Test.** `PostgresVerdict.ACommitGetsWarningsAlthoughTheApplicationHasSuppressedThem`.

**Cost and limits.** No further statement. An application that raises it again after its claim still gets no warning.
