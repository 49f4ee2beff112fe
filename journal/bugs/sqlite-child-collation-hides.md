# SQLite's check of deferred keys missed a child with another collation

**Found by** an independent tester (a model) of [that check](sqlite-child-collation-rejects.md).

**Symptom.** A batch deleted the `NOCASE` parent `a` of the child `A`, and repaired an older violation. It committed. The same happened with the integer parent 5 of the text `05`.

**Cause.** The check searched for the removed key with a bound parameter, which has no collation and no affinity, so the child's applied.

**Fix.** The key is the second arm of a compound `SELECT` whose empty first arm reads the parent's columns. It then has their collation and affinity, without a lookup of either.
In nine pairs of types, the search found a child exactly when SQLite's own count had one.

**Cost.** Where the child's index cannot serve that comparison, each removed key reads the child's table, as SQLite's own check has done for it.

**Test.** `SqliteViolationTest`. A virtual generated column still hides a violation: SQLite 3.40 gives the pre-update hook neither its value nor the declared indexes of the later columns.
