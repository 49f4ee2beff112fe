# After a failed statement, `reject` was final in Go and Java, and ignored with libpq

**Found by** independent testers (models) of suspected losses, and of a pilot deployment.

**Symptom.** An `apply` called `reject` when its `INSERT` failed, and returned no error. While the table was missing for 2 s, Go and Java rejected 5 of 5 valid messages.
With libpq, `reject` had no effect after an error of pgcrypto, although the manual gave it as the way out, and the message stopped its connection.

**Cause.** The library did not see a driver's failed statements. And it had only two classes of error, so each error that did not count toward `max_delivery_count` also overrode `reject`.

**Fix.** One rule in `BatchTransaction` serves every driver. A rejection is overridden after a fault of the database, which includes a sequence that repeats keys, or if an unseen error has aborted the transaction.
It stands after an error that values can cause. That includes the SQLSTATEs 39000, XX000 and 0A000, which do not count toward the limit because they prove nothing.

| Option | Result |
| --- | --- |
| Override `reject` in every aborted transaction | A Go function that rejects after a violated constraint would retry for ever, and a savepoint would hide a missing table. |
| Let the bindings report the latest error | Chosen. Go and Java already wrap the connection, and libpq has an event callback for its native handle. SQLite's handle is asked in `reject` itself. |

**Tests.** `tests/store/rejection_rule_test.cpp`, `TestRejectStandsUnlessTheDatabaseIsAtFault` in Go, and `rejectStandsUnlessTheDatabaseIsAtFault` in Java.

**Cost and limits.** One round trip for a rejection without a known error, with a driver or the native handle. An `apply` that provokes a fault of the database behind a savepoint in each call, such as a query of a missing table, cannot reject.
