# A changed clock offset flagged every new message

- **Found by** an independent tester (a model) of the operator's tasks.
- **Symptom.** After the clock of a sender with several addresses had stopped for 3 s, or the receiver's was stepped or slewed,
  every first hand-over was flagged, by the code for 1,000 s per second of offset.
- **Cause.** The lease's estimate of the offset could rise by only 1 ms a second, since a larger offset looks like a delayed packet.
- **Fix.** A status that acknowledges an outcome was sent after that outcome was created. That gives a lower bound of the offset
  which no delay can raise, and the estimate is raised to it. The wire protocol is unchanged.
- **Test.** `OwnershipTest.LeaseRecoversAfterTheSendersClockHasStopped`.
- **Cost.** One more lookup for each connection in a status.
- **Remaining.** Hand-overs are still flagged until the session's next outcome is acknowledged.
