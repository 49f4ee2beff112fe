# One sender name grew a store by 2 MB a second

- **Found by** an independent tester (a model) of the documented limits.
- **Symptom.** 3,000 starts with 128 rejections each left 67 MiB in a store in memory.
- **Cause.** The limit on attaches counted only the requests' bytes.
- **Fix.** It also counts what the name's stream rows have grown, whatever their content: 8 MB at once, and 20 KB a second.
  One attach is charged at most 1 MB, so that a single large row refuses nothing. A first version carried the excess over to
  later attaches; another tester (a model) showed that one row of 12 MB then refused the ninth ordinary start.
  Merging equal rejections would not stop a sender that varies them.
- **Test.** `LostRecordTest.StartsThatEachLeaveRejectionsAreThrottled` and `OneLargeRowDoesNotRefuseTheNextStart`.
- **Cost.** A name whose starts each leave over 1 MB is limited to about one start in 50 s, not to 20 KB a second.

A developer (a model) found that a page of replies counted as 2 KB, although one write could put all its replies into one. A page now
ends with the reply that fills it, as it did for claims (`KeptReceipts.RowGrowthCoversTheRepliesOfOneLargeWrite`). That costs a row for
every two replies of 1 KiB. What a claim stores is not counted.
