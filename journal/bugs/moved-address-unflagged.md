# A former receiver handed its queue over unflagged after its address had moved

- **Found by** an independent tester (a model) of the documented limits.
- **Symptom.** A receiver with another store delivered five messages. The first one handed them over 2 s later, unflagged.
- **Cause.** Only a sender with alternatives gave its receiver a lease.
- **Fix.** Every sender does. With one address the lease is 2 s, so that a short stall flags nothing, and the sender waits 2.1 s
  before it gives pending messages to another store, unless the receiver has closed. [A later fix](lease-outlasts-sender.md) closed three gaps.
- **Test.** `LostRecordTest.QueueOfASilentSenderWithOneAddressIsFlagged` and
  `SenderWithOneAddressWaitsOutTheLeaseBeforeAnotherStore`.
- **Cost.** After a crash of a receiver with receipts in memory, pending messages wait 2.1 s. The queue of a sender that is silent
  for 2 s is flagged.
