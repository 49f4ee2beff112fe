# A job's starts slowed another program at another receiver

- **Found by** an independent tester (a model) of [the fix of a key's order](key-reordered-after-restart.md).
- **Symptom.** Both programs had unnamed outboxes in memory and one certificate. Ten starts a second at one receiver cut the other's rate at a second receiver of that store from 430 to 10 messages/s.
- **Cause.** That fix counted the starts of unnamed outboxes over all connection names, and each start made the queued messages wait for a round trip.
- **Fix.** That count is removed. It kept an order that is not promised, and broke the promise that such programs never wait for each other.
- **Test.** `StartCountTest.UnnamedOutboxCountsNoStartOfAnotherConnectionName`. The unnamed case of `GroupRestartTest`, which that fix had added, is now the known issue `UnnamedOutboxReordersAKeyAtAFormerMember`.
