# A backup from before an outbox got its name could never drain

- **Found by** an independent tester (a model) of operations.
- **Symptom.** With the name the open failed; without it every attach was refused.
- **Cause.** An outbox with pending messages took no name, because a receiver might still queue them under the former one.
- **Fix.** The attach that brings the name contests the former ownership, and then ends it and its queue,
  so the open no longer refuses.
- **Test.** `ResubmissionTest.OutboxWithPendingMessagesCanBeNamed`. `OutboxNameTest.KeepsItsPendingMessagesWhenItIsNamed` replaces
  the test of the refusal.
