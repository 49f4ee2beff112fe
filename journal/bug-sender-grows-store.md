# One sender name grew a store by 2 MB a second

- **Found by** an independent tester (a model) of the documented limits.
- **Symptom.** 3,000 starts with 128 rejections each left 67 MiB in a store in memory.
- **Cause.** The limit on attaches counted only the requests' bytes.
- **Fix.** It also counts what the name's stream rows have grown, whatever their content: 8 MB at once, and 20 KB a second.
  One attach is charged at most 1 MB, so that a single large row refuses nothing.
 
  Merging equal rejections would not stop a sender that varies them.
- **Test.** `LostRecordTest.StartsThatEachLeaveRejectionsAreThrottled`.
