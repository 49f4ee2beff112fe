# A job's starts slowed an outbox with another name

- **Found by** an independent tester (a model) of the recorded histories.
- **Symptom.** Ten starts a second of named outboxes in memory cut the rate of a differently named one with the same certificate from 188 to 65 messages/s.
- **Cause.** [A start](start-restarts-other-programs.md) blocked every record with its connection name for a round trip.
- **Fix.** It blocks those of its own outbox name, and unnamed ones.
- **Test.** `OutboxNameTest.StartDoesNotConcernTheQueueOfAnotherName`.
- **Cost.** If an outbox in memory is renamed at a restart, what its former run left in a receiver's queue can follow newer messages.
