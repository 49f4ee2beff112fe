# A PostgreSQL store took messages before its restore was complete

**Found by** independent testers (models) of the operator's tools, of outside software, and of suspected losses.

**Symptom.** A consumer that ran beside `pg_restore --clean` confirmed messages too early, and nothing reported it.
With `--jobs`, the restore then truncated a table that the consumer had written to: about 1,700 of 1,900 confirmed batches were gone.
Without it, about 320 of 550 batches were committed before the triggers existed.
An aggregator that started between `createdb` and `pg_restore` created a store, which got the dump's keys but not its rows. Five messages were booked twice.

**Cause.** The store took its own primary keys for the end of the restore. Other tables' data, indexes, triggers and grants come later.

## Fix

One row of `pullwire_rows` has the OID of a `pullwire_store` that is known to be complete. A restore creates that table again, so the store needs new evidence, once:

| Evidence | Why it suffices |
| --- | --- |
| The view `pullwire_restore_marker` was refreshed after the primary keys were created | A restore refreshes materialized views in its last pass, also with `--jobs`. The order of the two transaction ids excludes a view that has outlasted the restore of an older dump. |
| One transaction created the table and its key | That was the library, or `--single-transaction`. |
| A connection's row is newer than the keys | An earlier release has used the restored store, so waiting gains nothing. |
| The database has no session except the stores' own | Nothing can be restoring it. This is for dumps without the view, and cannot tell an interrupted restore from a finished one. |
| `pullwire store promote` | The operator says so. |

While the view exists and is not populated, only the command opens the store. The first three do not count for [data that was loaded after its schema](store-opens-during-data-only-restore.md).

A new store's row in `pullwire_store` has a key of its own. A dump that is loaded into its tables therefore adds a second row, and the store refuses everything until a restore with `--clean` has replaced both.
No store is created or upgraded while a session of `pg_restore` is connected.

## Options

- **Sessions alone.** A plain dump is restored by `psql`, which looks like any other session, and an interrupted restore has none.
- **A new schema version for stores with the view.** A role with only row privileges would need a command for the upgrade, and the earlier release would stop at the first new member.
- **A trigger that notices the load of a dump.** It was built. A dump of only the tables then failed to restore, because it lacked the trigger's function.
- **Replacing an unused new store with the dump's, without a command.** An empty database before a restore equals one before a first start, so the store must be created, and so must the tables of a consumer's `schema`.
  The restore then fails for each of those tables whose keys collide, and the store cannot see which did. Taking the dump's receipts would confirm effects that are missing.
  It could be safe only without `schema`, without a group, and before any gateway has attached. Not built.
  The refusal is therefore a known issue, `StoreThatPrecedesARestoreNeedsASecondRestore`.

**Tests.** `PostgresDump.*`. `NothingAttachesBeforeTheLastStepOfARestore` tries an attach and an open before each statement of a restore.
The simulator has no SQL, so this rule has no planted bug.

**Cost and limits.** One index lookup in each verification, which a commit does not run. A dump without the view may need the command.
A receiver that created a store must restart after `--clean` has replaced it. Loading data alone into truncated tables is not detected.
