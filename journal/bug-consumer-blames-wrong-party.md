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
