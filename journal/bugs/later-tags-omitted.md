# `later_tags` omitted settled batches below its limit

- **Found by** an independent tester (a model) of recorded histories.
- **Symptom.** With batches 1 and 1,990 unsettled, and 1 settled last, `later_tags` had only batch 2,000.
- **Cause.** Each write kept the 1,024 tags after the first gap only.
- **Fix.** A row keeps 1,024 after every gap, up to 65,536. Its encoding stores each series of equal differences once, so
  consecutive tags take a few bytes.
- **Test.** `KeptReceipts.TagsAfterASecondGapAreReportedOnceTheFirstIsSettled`.
- **Cost.** With many gaps and irregular tags, rows are larger.

**Three omissions at the limits,** found with the audit's rule `missing_settled_tag` and by reading. A receiver's event ended at 1,024 tags without an error. An unnamed
outbox's stream behind 8 of other outboxes lost its `later_tags` without one. Both now have `limit_exceeded`. A truncated list could skip tags before its last one, and now
ends at the first that is unknown. Tests: `SettledTagsTest.BothEndsGetAnErrorAboveTheirTagCounts`, `AttachReports.PositionWithoutItsLaterTagsIsTruncated` and `StreamTags`.

**The receiver's own rejections,** found by a developer (a model) of the outbox. A rejection for the size or for an unknown header stored no tag, so `later_tags` went on after an omitted one.
Both now store it; [a waiting list](revert-inherits-rejection.md) carries it for an oversized message. A sender of 6d4566f lists none, and a receipt
for several messages has only the last tag; those two omissions remain (`LaterTagsContinueAfterAnOmittedTag`). Tests:
`ReceiverRejectionTest.LaterTagsIncludeAnOversizedMessageOfAWaitingList`, `SettledTagsTest.BatchThatWasRejectedForAHeaderIsListed`.
