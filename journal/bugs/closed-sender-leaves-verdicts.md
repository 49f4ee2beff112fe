# A sender that closed cleanly left its last rejections and replies in the store

**Found by** an independent tester (a model) of the core.

**Symptom.** After nine runs with 4,000 rejections each, [the growth limit](sender-grows-store.md) refused the name. Replies
grew a store in memory by 89 MB in 25 s.

**Cause.** Only a later write of the same stream trimmed its row.

**Fix.** A detach writes each stream that has had a rejection or a reply.

**Test.** `LostRecordTest.RunsThatCloseAfterTheirRejectionsAreNotThrottled`.

**Cost.** One store write for such a detach.
