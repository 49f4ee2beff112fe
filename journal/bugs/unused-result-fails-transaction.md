# The unused result of `execute` failed its transaction

**Found by** an independent tester (a model) of the clients and connectors.

**Symptom.** `execute` of a function that returns NUMERIC never committed if `set_reply` or `get_native_handle`
followed.

**Cause.** Both ran the queue, and the rows of its last statement are converted.

**Fix.** A statement of the library is now the last one.

**Tests.** `PostgresVerdict.TheUnusedResultOfAStatementMayHaveAnyType`.

**Cost and limits.** `get_native_handle` always takes a round trip.
