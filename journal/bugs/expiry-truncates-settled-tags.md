# `outbox_behind` listed only 1,024 batches after an expired one

- **Found by** an independent tester (a model) of the attach fixes.
- **Symptom.** With batch 1 of 2,000 cancelled, `settled_tags` ended at 1,025, and a gateway resubmitted the rest.
- **Cause.** [`through_tag` ends at a withdrawal](withdrawn-batch-reported-settled.md), and a row kept 1,024 tags after it.
- **Fix.** A row keeps 1,024 series of evenly spaced tags after each gap or withdrawal. The reply carries them as series, and the sender
  expands them for its event. If any settled message is still omitted, the event has the error `limit_exceeded`.
- **Test.** `SettledTagsTest` and `test_settled_tags_continue_after_a_cancelled_message`.
- **Cost.** An event can hold 8 MiB of tags for each stream. Both ends must be upgraded.
- **Remaining.** The list ends after 1,048,576 tags, or 2,048 irregular ones, and the receiver's event after 1,024. `SettledTags` names each
  tag, so an unbounded stream needs another public type.
