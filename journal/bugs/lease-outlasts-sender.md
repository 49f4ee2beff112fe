# The lease of a sender with one address outlasted its evidence

- **Found by** an independent tester (a model) of the core, by reading; the other two cases by a developer (a model).
- **Symptom.** In the simulator, a queued message was handed over unflagged after 20 s of silence: just after an attach whose reply the sender
  never took, or after a suspension of the receiver's host. A packet that was 3 s late did the same.
- **Cause.** An attach renewed the lease by itself. A suspension ended only the leases of senders with alternatives. A status counted from its arrival.
- **Fix.** An attach renews it only if no message is outstanding. A suspension ends every lease. A status counts from when the
  session's fastest packet would have arrived.
- **Test.** `LostRecordTest.AttachWhoseReplyIsLostDoesNotExtendTheLease` and `*TheLeaseOfASenderWithOneAddress`.
- **Cost.** All senders attach again after a suspension. After a sender's clock has stopped for over a second, its messages are flagged until an outcome is acknowledged.
- **Refuted,** by reading: a stale timestamp cannot raise [the clock offset](clock-offset-ends-lease.md). The sender reads its clock for a status
  under the lock under which it has taken the outcomes, and after them.
