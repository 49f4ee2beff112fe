# A statement that stayed prepared stored wrong values

**Found by** independent testers (models) of suspected losses, of faults in similar systems, and of the assumptions about outside software.

**Symptom.** After a column had changed from `REAL` to `NUMERIC`, a Go consumer on pgx stored 1234567.89 as 1234570 and confirmed it. So did JDBC with an untyped parameter.
After a change from `INTEGER` to `BIGINT`, pgx refused large values by itself, and their messages were rejected. With libpq, `'[now,)'` stored the time of an earlier transaction.

**Cause.** PostgreSQL infers the types of a statement's parameters, and converts its literals, once. A worker keeps its session, so the driver's cache kept both for good.
The library's own cache looked only for four whole literals, and also kept the type that was inferred for a NULL: `coalesce($1, amount)` rounded the column itself.

**Fix.** No statement outlasts its transaction unless its result cannot depend on the time of its preparation.

- Go clears the cache of pgx when a transaction begins. For pgjdbc, the transaction's first script has `DEALLOCATE ALL`, which that driver notices.
- The library keeps only statements that have no string literal, and whose parameters all have a type.

| Option | Result |
| --- | --- |
| A new session after a failure | The rounding causes no failure, and the pool's next session may have an old cache too. |
| Comparing the columns of the locked tables before each commit | It misses a changed function and a time literal, and a REPEATABLE READ snapshot misses the migration that the insert has waited for. |
| A comment that makes each text unique | It misses `UseDriverConn`, and fills the cache with statements that never come again. |
| A longer list of literals | `E'\x6eow'` is `now` too, and a literal with a date depends on the transaction's time zone. |

**Tests.** `TestAMigratedColumnGetsExactValues` in Go, `migratedColumnGetsExactValues` in Java, and `EveryLiteralIsConvertedInEachTransaction` and `ANullDoesNotKeepTheFormerTypeOfItsColumn` of `KeptStatementsTest`.

**Cost.** With pgx, two round trips for each distinct statement of a batch; `InsertRows` therefore uses one statement, and no longer one for each power of two. [write-checks.md](../write-checks.md#cost) has the measurements.

**Limits.** A statement that the application itself has prepared by name, as in `AfterConnect` of pgx, stays as it is. For up to a second, a statement that the library keeps does not see a new table or function
that hides the one that it has found.
