# `outbox_behind` covered an expired batch

- **Found by** an independent tester (a model) of recorded histories.
- **Symptom.** Batch 3 of 5 expired, and `through_tag` was 5. A gateway that resubmits what is not covered skipped it.
- **Cause.** The watermark passed `cancelled` and `forgotten` verdicts.
- **Fix.** A stream row (format 2) has its lowest withdrawn sequence, where `through_tag` ends. It cannot be derived, because
  trimming also makes verdicts `forgotten`. Merged write entries keep their inner tags, so `later_tags` is complete. In a row of
  format 1 a `forgotten` run counts as
  withdrawn, unless it is the first and 128 rejections follow it.
- **Test.** `ResubmissionTest.SettledTagsDoNotCoverAnExpiredBatch`, `EarlierRows.StreamRowOfFormat1KeepsEveryField`, and the
  simulator's check of `settled_tags`.
- **Cost.** [The list was cut](expiry-truncates-settled-tags.md) after 1,024 tags. Earlier builds refuse a row of format 2. An entry
  says nothing of other streams: a later stream's `through_tag` can be above an earlier one's unsettled tag.
