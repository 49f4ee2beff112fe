# The consumer applied revoked and cancelled messages

**Found by** an independent tester (a model) of reported failures.

**Symptom.** 2,784 messages of a revoked sender committed up to 7 s after the revocation. A message was first applied 5
s after `cancel` had returned.

**Cause.** The consumer moves each message into a worker's queue when it arrives. The receiver then counts it as held by
the application, and removes it no more.

**Fix.** `Message::is_revoked` and `is_cancelled` tell a holder what has happened since the hand-over. A worker asks
before each transaction and again after its claims, and releases such messages. Receiving only when a worker is idle was
rejected: one receive serves all workers.

**Tests.** `PostgresVerdict.AQueuedMessageThatIsCancelledIsNotApplied` and
`TheQueuedMessagesOfARefusedSenderAreNotApplied`.

**Cost and limits.** Two new methods of `Message`. A batch whose `apply` has begun still commits.
