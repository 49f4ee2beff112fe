# A consumer did not open beside a table with a custom collation

**Found by** an independent tester (a model).

**Cause.** After `schema` has changed something, the consumer checks the foreign keys of every table. That check does not compile if a key needs a collation or a function that only the application's own connections define.

**Fix.** The check skips such a table, like one whose reference names no key.

**Test.** `test_schema_runs_beside_tables_with_custom_collations_and_functions`.
