# A narrow link flagged queued messages without a fault

- **Found by** an independent tester (a model) of the core.
- **Symptom.** With 100 gateways on 300 kbit/s, first hand-overs were flagged.
- **Cause.** The receiver imposed a control interval of 4 s, and [the lease](moved-address-unflagged.md) of a sender with one address was 2 s.
- **Fix.** If the interval exceeds 0.8 s, that sender extends the lease by two intervals in its status, and waits as much longer before it uses
  another store. A durable outbox syncs the extension first, so that its next start waits too.
- **Test.** `NeedlessFlagTest.NarrowLinkFlagsNothing` and `NextStartWaitsOutAnExtendedLeaseBeforeAnotherStore`.
- **Cost.** On such a link, pending messages wait up to 10.1 s after a crash of a receiver with receipts in memory. Both ends must be upgraded.
