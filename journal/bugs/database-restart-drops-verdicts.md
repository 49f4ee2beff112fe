# A clean restart of PostgreSQL discarded a live receiver's verdicts

- **Found by** an independent tester (a model) of the documented limits.
- **Symptom.** A consumed and a rejected message came again, and got the opposite outcomes.
- **Cause.** A restart ends every ownership, and a fenced write was dropped.
- **Fix.** The receiver keeps fenced verdicts, also those given after the next attach. It stores them if it is the next owner, no
  loss is reported, and the store's lineage is unchanged. In PostgreSQL that is the timeline, the table's file and the replay
  position, which any recovery sets. After a crash, a failover or a restore the application's own commit may be gone, so its
  messages still come again, flagged. The timeline alone was rejected, since a snapshot keeps it.
- **A second restart** clears the replay position, so a hot snapshot that was restarted before the attach passed for a restart; the
  developer (a model) of the fix found that. The lineage now also has the reset time of the archiver's statistics, which every
  recovery sets and a clean restart keeps. A token in an unlogged table would do the same, but needs a migration and new grants.
- **The replay position** also made the first clean restart after a recovery drop verdicts, as an independent tester (a model) of the
  clients found. It now only marks that an incarnation continues no earlier one.
- **Limit.** Stop the server, copy it, start it, let the application commit and call `consume()`, and restore the copy, all before
  the receiver reaches the server. The files and all that the receiver sees then equal those of one clean restart with a
  `consume()` during it, so the verdict is stored.
- **Test.** `DatabaseRestartTest` in `tests/sim`, `PostgresLineage` and `PostgresRestore` in `tests/store`.
- **Cost.** One more query per attach transaction.
