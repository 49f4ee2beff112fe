# A restore from before the upgrade kept the newer receipts

**Found by** an independent tester (a model) of the operator's procedures.

**Symptom.** After `pg_restore --clean` of a dump of schema version 1, 500 delivered rows were missing without a report.

**Cause.** That dump does not name `pullwire_rows`, so the table outlived the effects that it records.

**Fix.** Rows in a store of version 1 that has neither its migration trigger nor a migrated sender cannot belong to it.
The next open deletes them, and the senders report `receipts_lost`. A receiver that is running fails with
`storage_failed` until it is restarted.

**Tests.** `Migration.PostgresDropsLaterReceiptsAfterARestoreOfSchemaVersion1`.

**Cost and limits.** That open needs the tables' owner, like the first upgrade.
