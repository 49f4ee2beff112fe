# A copy of a SQL store

A PostgreSQL store records its cluster, database and schema, and a copy refuses all work until `pullwire store promote`.

**Problem.** A dump has its original's store id. In a trial, a group member on a `pg_dump` copy was accepted, and 1,102 batches were booked in both
databases once `receipts_lost` had been acknowledged.

## The rule

The *location* is the system identifier, and the OID and name of the database and of the schema. It selects the database with that OID, or if none
has it, the one with that name; likewise the schema. Names and OIDs are unique, and only `promote` rewrites the location, so one location selects at most
one store at a time.

| Case | Result | Why |
| --- | --- | --- |
| Restore into another cluster, database or schema; `CREATE DATABASE ... TEMPLATE` | Refused | The original may still run. |
| `pg_restore --clean`; drop the database and restore it under its name | Accepted | The original is gone. An old dump causes `receipts_lost`, as before. |
| Renaming the original | Accepted | Its OID selects it. A copy under its former name is refused. |
| A promoted physical replica | Accepted | The timeline is not part of the location. |
| `pg_upgrade`, logical replication | Refused | Both give a new system identifier, and can leave the original running. |

Each new connection of the store and of a worker checks it, a pooled one again after 1 s, and each attach in its own pipeline. A commit needs no check: an ownership
has the incarnation, which differs in every logical copy, so a claim there is fenced. Only after a fenced claim does `claim_receipts` read the location,
to give the reason. No round trip was added to a commit or an attach.

## Options

- **A derived store id, enforced only by the senders.** A copy would be a new store with old contents, and a restore would need no command. But a
  connection outside a group accepts a new store at its primary, and a new outbox accepts any, so a copy would book messages. Not built. Senders do enforce
  [one store for a group](group-store.md).
- **The OID alone.** It refuses `pg_restore --clean --create`, the usual restore, although the original is provably gone.
- **Rewriting the location when the name matches.** Restore, rename, and restore again would then leave two valid stores.
- **A table or a column for the location.** The upgrade would need the tables' owner and new grants, and a publication that lists its tables would omit
  it. A row of `pullwire_rows` travels with every copy of the receipts.
- **A new id at the first open of an earlier release's store,** to separate two copies of it. Every standby would refuse its senders until their primary
  had answered, for all users, in order to protect those who already run two copies. Not built.
- **A new id at `promote`.** Running receivers would need a restart, and a later generation number is the better tool. So `promote` cannot disable
  the original, and the operator must.

**Wrong guess.** The first version read the location at the session's isolation level. Its predicate lock failed a serializable `apply`
(`TheStoresReadsDoNotFailAnApplyWhoseInputWasUpdated`). The check now runs at READ COMMITTED.

## SQLite

With one member on a `VACUUM INTO` copy beside the original, 46 of 5,080 batches were booked in both files. Each open now records the file's path, inode
and time of birth, and refuses a file while the recorded path has another one. A renamed original keeps its inode, and is accepted. The same run then refused the member.

- **A strict path with a `promote` command** would refuse every moved file, and containers that mount one volume under different paths. Moving the original away is the promotion.
- **An ordinary open of the other file, to compare store ids,** could apply a leftover WAL to a file that is being restored.
- **Refusing for any file at the recorded path** refused a store that was moved to another file system, once an empty file or another store had its former path.
  The other file is therefore read as immutable, which ignores its WAL. It counts as the original unless that shows another store id, or no store and no WAL.

The check runs only at the open. Two copies whose original is gone are both accepted, and so is a copy that takes the path of a renamed original.
Tests that model a disk by a copy beside the original now hide the original while they open it.

## Limits

- A physical copy (base backup, volume snapshot) has the same bytes and identity as a replica whose primary has died, which must be accepted.
- A copy of a store without a location is identical to an only original, so it records its own, however late it is opened. One such dump booked 23 batches twice.
- A receipt directory or a SQLite file that is copied to the same path of another host is identical to a backup that is restored on a replacement host,
  which must be accepted. No cluster orders the two, and a host's identity changes with each container.
- A dump that is restored under its name in a physical copy of the cluster equals a restore after a failover.

In each of these cases the copy fences the original's ownerships, and reports `receipts_lost` for what the sender has heard from the original.

**Tests.** `PostgresCopy.*` and `SqliteCopy.*`. The external script `stores/missing_functions_not_created` opens a dump beside its original without a command, which
the rule refuses. `ADumpInAnotherDatabaseIsRefusedUntilTheCommandPromotesIt` restores the same dump without functions, promotes it, and requires its receipts.
The simulator has no SQL, so this rule has no planted bug; `incarnation_is_ignored` covers the fence.
A real `pg_upgrade` from 15 to 15 and a logical subscriber were each refused, and opened after a promotion (one run, not in the test suite).
