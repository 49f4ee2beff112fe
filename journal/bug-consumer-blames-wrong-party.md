# The consumer counted the wrong failures toward `max_delivery_count`

**Found by** independent testers (models) of the stores and of reported failures; the last three cases while fixing it.

**Symptom.** Valid messages were rejected for good while a partition was missing. In SQLite, malformed JSON was retried
without limit. An exhausted sequence, a failed allocation and the code `storage` after a failed statement also counted.

**Cause.** All of SQLSTATE classes 22 and 23 blamed the message, every `SQLITE_ERROR` blamed the database, and only a
transaction's first error was kept.

**Fix.** A check violation without a constraint, an exhausted sequence, an error in the receipt tables and a failed
allocation do not count. `SQLITE_ERROR` counts if the statement still fits the schema. An error that clears the message
replaces one that blames it.

**Tests.** `PostgresVerdict.AMissingPartitionOrAnExhaustedSequenceRejectsNothing`,
`ConsumerVerdict.TheCodeStorageDoesNotCountAfterAFailedStatementEither`,
`SqliteVerdict.AMalformedValueCountsTowardTheDeliveryLimitAndADroppedTableDoesNot` and
`AFailedAllocationDoesNotCountTowardTheDeliveryLimit`.

**Cost and limits.** A message for which no partition will ever exist is retried until it is cancelled or `apply`
rejects it.
