# Rejections filled the memory of a receiver with a directory

- **Found by** an independent tester (a model) of the recorded histories.
- **Symptom.** 500,000 rejections grew an aggregator from 24 to 170 MiB, with a `memory_budget` of 16 MiB.
- **Cause.** The directory kept its latest 24,576 rows in memory whatever their size, and trimmed verdicts are rows of many KiB. Its cache of pages' rows had only a count too.
- **Fix.** Each is also bounded by 16 MiB. Above that, a commit rewrites the pages with the most changed bytes.
- **Test.** `ReceiptFiles.LargeRowsLeaveTheMemoryBeforeThereAreMany`. The cache's bound has no test.
- **Cost.** Such rows reach the page file earlier. If the streams in use have over 16 MiB of rows, commits keep rewriting pages; that was not measured.
