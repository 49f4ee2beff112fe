# The sender's audit log omitted removed messages

- **Found by:** a review (by a model) of the documented limits.
- **Symptom:** A message that `remove_from_outbox` deleted had no record, and the log listed no gap.
- **Cause:** Only completions were recorded, and a removed message has none.
- **Fix:** The outbox's thread reads the entries before it commits the removal, and records each pending one as `unknown`. A failed read becomes a gap.
- **Test:** `AuditRemoval.SenderRecordsEachRemovedMessageOnce`.
- **Cost:** With an audit log, a removal reads the messages that it deletes.
