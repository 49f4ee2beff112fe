# A clean restart of PostgreSQL discarded a live receiver's verdicts

- **Found by** an independent tester (a model) of the documented limits.
- **Symptom.** A consumed and a rejected message came again, and got the opposite outcomes.
- **Cause.** A restart ends every ownership, and a fenced write was dropped.
- **Fix.** The receiver keeps fenced verdicts, also those given after the next attach. It stores them if it is the next owner, no
  loss is reported, and the store's lineage is unchanged. In PostgreSQL that is the timeline, the table's file and the replay
  position, which any recovery sets. After a crash, a failover or a restore the application's own commit may be gone, so its
  messages still come again, flagged. The timeline alone was rejected, since a snapshot keeps it. One restore remains undetected:
  a hot snapshot that has every confirmed receipt, and is restarted cleanly once more before the receiver attaches.
- **Test.** `DatabaseRestartTest` in `tests/sim`, `PostgresLineage` in `tests/store`.
- **Cost.** One more query per attach transaction.
