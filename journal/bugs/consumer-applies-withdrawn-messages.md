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

## Expired messages of a silent sender

**Found by** independent testers (models) of recorded histories and of the clients.

**Symptom.** While its gateway was cut off, a queued message was first applied 10 s after its expiry.

**Cause.** The receiver checks the expiry only at the hand-over, and `is_cancelled` needs the sender's withdrawal.

**Fix.** A worker also asks `Message::is_expired`. It returns such a message with the ordered ones behind it, and the receiver then treats
it like one that has expired in its own queue. Those must wait, because a sender whose clock is late may transmit it again.

**Test.** `test_expired_message_of_a_paused_sender_is_not_applied`.

**Cost and limits.** One more method of `Message`. As for a cancellation, a worker skips no two transactions of one batch in a row
after their claims. An independent tester (a model) of this fix showed that a skip also counted for the next batch
(`test_no_message_is_applied_after_it_expired_in_a_lock_wait`).
