# Sending one batch again lowered `last_stored_tag`

- **Found by** an independent tester (a model) of the bindings.
- **Symptom.** The gateway of the migration guide sent batches 1 to 20, and batch 3 again after it had expired. After a clean
  restart it continued with batch 4, and the aggregator committed 17 batches twice.
- **Cause.** `last_stored_tag` was the tag of the latest message, not the highest.
- **Fix.** With `increasing_tags`, a commit whose last message has a lower tag ends with a `last stored tag` record of the
  highest. The record type existed, so the format is unchanged, and the two are atomic. A record added by the sender's
  ledger would not do: it can go into another commit, and can name a message that is withdrawn before its sync.
- **Test.** `LastStoredTagTest` in `tests/runtime`.
- **Cost.** A program whose tags start again must set `increasing_tags` to false to get the latest tag.
