# The consumer counted the wrong failures toward `max_delivery_count`

**Found by** independent testers (models) of the stores and of reported failures; the last two cases while fixing it.

**Symptom.** Valid messages were rejected for good while a partition was missing. In SQLite, malformed JSON was retried
without limit. An exhausted sequence and the code `storage` after a failed statement also counted.

**Cause.** All of SQLSTATE classes 22 and 23 blamed the message, every `SQLITE_ERROR` blamed the database, and only a
transaction's first error was kept.

**Fix.** A check violation without a constraint, an exhausted sequence and an error in the receipt tables do not count.
`SQLITE_ERROR` counts if its message is that of a refused value. An error that clears the message replaces one that
blames it. A second tester refuted two first attempts: a statement that still compiles can miss a table at run time, and
a failed allocation must count, since a payload can declare any size.

**Tests.** `PostgresVerdict.AMissingPartitionOrAnExhaustedSequenceRejectsNothing`,
`ConsumerVerdict.TheCodeStorageDoesNotCountAfterAFailedStatementEither`,
`SqliteVerdict.AMalformedValueCountsTowardTheDeliveryLimitAndADroppedTableDoesNot` and
`ATableThatIsMissedOnlyAtRunTimeRejectsNothing`.

**Cost and limits.** A message for which no partition will ever exist is retried until it is cancelled or `apply`
rejects it.

## Errors that the lists lacked

**Found by** independent testers (models) of that fix and of the clients.

**Symptom.** A value that failed an FTS5 `MATCH` with "no such column", `to_tsquery`, or a trigger with its own SQLSTATE was retried
without limit.

**Fix.** In SQLite no message text is read. A wrong schema fails a compilation, of the statement or of a query that a virtual table
prepares while it runs; the authorizer and the trace hook show that. Any other `SQLITE_ERROR` of a query or a write counts, if it has a
reason. In PostgreSQL the list now has the classes that do not count, so an application's own class does, as do the errors of the
parsers of `tsquery` and similar types.

**Tests.** `OnlyAnErrorThatAValueCausesCountsTowardTheDeliveryLimit` for both databases, `test_sqlite_match_value_never_rejected`.

An independent tester (a model) of the clients then found NaN for an integer column (0A000) and a value that pgcrypto cannot decrypt
(39000). The first now counts. Counting the second was undone: another tester (a model) showed that a missing cipher or a wrong key has the
same error, and rejected every valid message.

**Still open** (`UndecryptableValueIsNeverRejected`), since no rule is right for both. In execution 1 a ciphertext is damaged. In execution 2
it is intact, and the operator installs its key later than `max_delivery_count` attempts take. Until then the consumer gets the same error,
"Wrong key or corrupt data", and other messages may succeed in both. Counting it rejects a valid message for good in execution 2, and not
counting it stalls the connection in execution 1. The promise against a false outcome wins. `apply` can call `reject` after the failed query.
