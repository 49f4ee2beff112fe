# `PRAGMA defer_foreign_keys = OFF` let a dangling row commit

**Found by** an independent tester (a model).

**Symptom.** An `apply` that turned the pragma on, inserted a row for a missing account and turned it off again got `delivered`.

**Cause.** SQLite resets its count of postponed violations at that statement.

**Fix.** The authorizer makes the statement do nothing while a key is violated, so the `COMMIT` fails as the message's fault. A refusal would have counted as a fault of the database, and been retried without end.

**Test.** `test_ending_the_deferral_forgets_no_violation`.

**Cost and limits.** The rest of that transaction's checks stay deferred.
