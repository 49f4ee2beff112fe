# A resubmitted batch took effect twice, unflagged

- **Found by** independent testers (models) of the receiver, of operations, of the documented limits and of recorded histories.
- **Symptom.** Two unflagged hand-overs of one batch: after a wipe of an unnamed outbox with a queue at the receiver, a move to
  another aggregator, a kill of both ends, 8 restarts during a resubmission, a second restore, a repeated report, or with tag 0.
- **Cause.** The sender flagged by a ceiling that it raised only when it had noticed that its outbox was behind, from the settled
  tags of the latest 8 streams and from one receiver's memory.
- **Fix.** The receiver commits each tag to the store before its hand-over (`TagWriter`). The tag row has the range of each of the
  latest streams, and merges the nearest
  older ones; unnamed outboxes share it. A message is flagged if another stream's range has its
  tag. That is decided at the hand-over, so a queued original is flagged once its resubmission may have overtaken it; with a
  shared store the ownership check reads the row. Ranges, unlike one ceiling, leave programs with disjoint tags unflagged. The
  transaction locks no connection row, so it does not wait for `apply`. Tag 0 counts only in the first message of a stream of a
  directory or named outbox. An attach creates the row from the latest 1,024 streams. The outbox keeps its ceiling, for groups and
  lost stores.
- **Test.** `ResubmissionTest` in `tests/runtime` and `LostRecordTest.*Flagged*` in `tests/sim`. A third of the simulator's seeds
  now resubmit lost batches, and the oracle checks their flags. Three tests that injected a store fault before a hand-over now
  inject it after the arrival.
- **Cost.** One more commit before each batch of tagged messages, and so no such hand-over while the store takes no write. Tags
  that start again, or that two unnamed outboxes share, are flagged unless `increasing_tags` is false. Without tags, the first
  message after a restart is flagged. Both ends must be upgraded. A stream from before the
  upgrade counts from tag 0. In SQLite the commit waits for `apply`, so one that takes over 5 s raises `storage_failed`.
  What the outbox and the store both lose stays unflagged.
