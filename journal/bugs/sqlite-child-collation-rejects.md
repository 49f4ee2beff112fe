# SQLite's check of deferred keys rejected a valid message

**Found by** an independent tester (a model) of [that check](sqlite-repair-hides-violation.md), before its release.

**Symptom.** A child's column was `NOCASE`, and its parent's was not. A batch inserted a child before its parent `A`, and deleted the unused parent `a`. It was rejected.

**Cause.** The check looked for children of a removed key with the child's collation. A foreign key uses the parent's.

**Fix.** A child that matches counts only if it has no parent itself.

**Test.** `test_collation_of_a_child_does_not_decide_its_parent` in `tests/python/test_sqlite_constraints.py`.

**Cost and limits.** One lookup for each matching child. If a batch repairs an older violation, two kinds of schema still hide a new one.
A child with a stricter collation or another affinity does not match its removed parent. And the pre-update hook of SQLite 3.40 omits virtual generated columns, so it shifts the later ones.
