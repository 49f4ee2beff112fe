# Statements of `apply` committed without their receipts

**Found by** an independent tester (a model) of the stores, and by a model that worked on replies.

**Symptom.** After a `RAISE(ROLLBACK)` trigger in SQLite, or a `ROLLBACK` in `apply`, the following statements committed
by themselves, and their messages took effect twice. A `COMMIT` in `apply` confirmed a partly applied batch.

**Cause.** Nothing stopped a commit other than the consumer's.

**Fix.** In SQLite a commit hook refuses every commit during `apply`. In PostgreSQL a held cursor fails an early commit,
and a worker's session is read-only outside the consumer's transaction. In both, a last statement fails if the
transaction has ended.

**Tests.** `ConsumerVerdict.AnApplyFunctionThatEndsItsTransactionCommitsNoRow` and
`SqliteVerdict.StatementsAfterAnAutomaticRollbackDoNotCommit`.

**Cost and limits.** Up to three more statements for each batch, in the existing round trips. It guards against
mistakes: `apply` can still replace the hook, or begin a transaction `READ WRITE`.

**A regression,** found by an independent tester (a model) of the clients: a pooler that resets no settings gave the read-only
session to other clients. It is now read-only only from an early rollback until the worker's own. That costs three more statements in
the first round trip of a batch. Test: `AWorkersSessionIsWritableBetweenItsTransactions`.
