# A message that a copy of the outbox had delivered came again unflagged

- **Found by** an independent tester (a model) of the documented limits.
- **Symptom.** After a drain, a backup, a delivery by a copy and a restore from a volume snapshot or into SQLite's file; or after
  the rows were deleted under a running receiver.
- **Cause.** The drain record, and the time for which a receiver had known a shared store, counted as proof that no copy had
  attached.
- **Fix.** For a durable outbox, both now count only if one process has had the store to itself since. A planned restart and the
  sequence above leave the same state at both ends, so no rule can flag only the second; the promise against silent repeats wins.
  An outbox in memory has no copy, and keeps its unflagged restarts. A lease that a copy waits out was considered: it would cover
  only restarts shorter than a wait that every recovery then pays.
- **Test.** `LostRecordTest.DrainRecordFromASnapshotDoesNotHideWhatACopyDelivered` and
  `DrainRecordTest.DurableOutboxTrustsOnlyAStoreThatOneProcessHasHadOpen`. The tests of unflagged drains now use outboxes in
  memory.
- **Cost.** With a directory outbox, a receiver's planned restart, a return from a standby and the first attach to a SQL store
  flag the messages that are stored by then. Withdrawing one ends as `unknown` unless the receiver is transactional.
- **Needless flags,** found with the audit's rule `false_flag`: a receiver with a directory also flagged what was stored between its start and the attach. If another
  process was the connection's previous owner, no copy has attached since that start. `NeedlessFlagTest.ReceiverWithADirectoryFlagsOnlyWhatWasStoredBeforeItsStart`.
