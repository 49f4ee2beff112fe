# `later_tags` omitted settled batches below its limit

- **Found by** an independent tester (a model) of recorded histories.
- **Symptom.** With batches 1 and 1,990 unsettled, and 1 settled last, `later_tags` had only batch 2,000.
- **Cause.** Each write kept the 1,024 tags after the first gap only.
- **Fix.** A row keeps 1,024 after every gap, up to 65,536. Its encoding stores each series of equal differences once, so
  consecutive tags take a few bytes.
- **Test.** `KeptReceipts.TagsAfterASecondGapAreReportedOnceTheFirstIsSettled`.
- **Cost.** With many gaps and irregular tags, rows are larger.
