# A deferred trigger that created or rewrote a table never committed

**Found by** an independent tester (a model) of the [write checks](../write-checks.md), before their release.

**Symptom.** A deferred trigger ran `REFRESH MATERIALIZED VIEW`, `TRUNCATE` or `CREATE TEMP TABLE`. Each commit failed with "has just changed", so the message stopped its connection.

**Cause.** The check's cursor has a snapshot from before the deferred triggers. It failed the batch if `pg_class` in that snapshot differed from the current definition, and expected the retry to pass.

**Fix.** The check reads no catalog table. `pg_relation_is_publishable`, `pg_identify_object` and `pg_relation_filenode` read the catalog's cache, which is current for a locked table.
The manual of PostgreSQL omits the first of them, but `psql` has relied on it since version 10.

| Option | Result |
| --- | --- |
| Allow what the snapshot lacks | Argued only. It would miss an unlogged partition that is newer than the snapshot. |
| Query the catalog through `query_to_xml` | Argued only. That function uses its caller's snapshot. |

**Tests.** `ADeferredTriggerMayCreateAndRewriteTables` and `AnUnloggedTableThatADeferredTriggerCreatesIsRefused` in `tests/store/write_check_test.cpp`.

**Cost and limits.** It adds no statement, and was not timed. The same tester showed that a generic plan locks a foreign partition which the statement does not touch, so that batch is still refused.
The server counts no writes to a foreign table, so nothing tells such a lock from a write.
