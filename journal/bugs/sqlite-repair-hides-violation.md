# In SQLite, the repair of an older violation hid a new one

**Found by** an independent tester (a model) of the assumptions about outside software.

**Symptom.** The file had an entry without its account, under a deferred foreign key. One message added another such entry, and the next message of its batch
added the first one's account. Both were `delivered`, and the new orphan was committed.

**Cause.** SQLite keeps one count of a transaction's deferred violations. A repair subtracts one, also if the violation is older than the transaction.

**Fix.** The pre-update hook copies the rows that change once that count has been positive. Before the commit, each key that a child has gained or a parent has lost is looked up.

| Option | Result |
| --- | --- |
| Refuse to open a file with violations | Another program can add one at any time, because its connection has foreign keys off. |
| `foreign_key_check` before each such commit | It reads the whole table, and a program that inserts children first would pay that for each batch. |
| Copy only the rows that change while the count is positive | Built first. It missed an `UPDATE` of a child, whose violation SQLite counts after the hook. Each `UPDATE` is now copied until its statement ends. |

**Test.** `test_repair_of_an_older_violation_hides_no_new_one` in `tests/python/test_sqlite_constraints.py`.

**Cost and limits.** A copy of each updated row, and in a transaction that has had a violation, one lookup for each changed key. A single statement that adds a violation and repairs an older one,
as through a trigger, can still hide it: no interface shows the count of an immediate key, or a count that rises and falls between two calls of the hook.
A virtual generated column, or a child whose affinity or collation is not its parent's, [can hide it too](sqlite-child-collation-rejects.md).
