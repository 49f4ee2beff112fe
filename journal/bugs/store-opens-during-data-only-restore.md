# A PostgreSQL store opened while the data of a restore was being loaded

**Found by** an independent tester (a model) of [the fix for restores](store-resumes-during-restore.md).

**Symptom.** A consumer ran during `pg_restore --schema-only` and `pg_restore --data-only` of one dump. 300 of 431 confirmed rows lacked the effect of their trigger, which updates a table that was loaded last.
If `pullwire_store` was loaded first, the store also inserted two rows into `pullwire_rows`, with which the dump's rows then collided.

**Cause.** `pg_restore` counts the refresh of a materialized view as schema, so the marker was complete before any data existed. The loaded connection rows were also newer than the keys, which passed for use by an earlier release.

**Fix.** A row in `pullwire_store` that is newer than the keys and the marker shows that the data came last. Only the end of all other sessions or `pullwire store promote` then opens the store.
Without a marker, a connection's row must be newer than that row too. The marker is needed for the first rule, because an upgrade from release 0.2.0 also rewrites that row.

**Tests.** `PostgresDump.NothingAttachesWhileTheDataIsLoadedAfterItsSchema` and `PostgresDump.ConnectionRowsThatWereLoadedAfterTheirKeysAreNoSignOfUse`.

**Cost and limits.** One more query, once after a restore. A dump without the marker can still open early if its data is loaded with `--jobs`, or its schema with `--single-transaction`.
