# The consumer lowered the database's isolation level

**Found by** an independent tester (a model) of the stores.

**Symptom.** With `default_transaction_isolation = serializable` and two workers, 800 delivered credits gave a balance
of about 500.

**Cause.** Workers began with the store's `BEGIN ISOLATION LEVEL READ COMMITTED`.

**Fix.** Workers use the database's default. Claims are correct at every level.

**Tests.** `PostgresVerdict.ApplyRunsWithTheDatabasesTransactionDefaults`.

**Cost and limits.** A stricter default now causes serialization failures, which are retried.
