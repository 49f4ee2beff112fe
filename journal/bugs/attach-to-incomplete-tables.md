# The PostgreSQL store used tables that were incomplete

**Found by** independent testers (models) of the operator's procedures and of the stores.

**Symptom.** During `pg_restore --clean`, an attach reported a false `receipts_lost`, and its rows broke the restore's
primary keys. After `pg_dump --table` the store opened without its functions, and refused every attach.

**Cause.** Only a new connection checked the store, and only for two tables.

**Fix.** One statement verifies the store's row, primary keys, functions and triggers. It runs at the open, which then
creates what is missing, in every takeover, and once a second on each pooled connection that is in use.

**Tests.** `PostgresStore.NothingAttachesWhileARestoreIsIncomplete` and `OpeningCreatesAMissingFunction`.

**Cost and limits.** A catalog query in each takeover transaction. A receiver that starts between a restore's DROP and
CREATE still creates a new store.
