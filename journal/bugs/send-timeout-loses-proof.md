# A timeout of `send` made earlier messages `unknown`

- **Found by** an independent tester (a model), with a slow disk and killed gateways.
- **Symptom.** After a restart, the 7 committed messages before a `send` that had timed out ended as `unknown`, without a restore.
- **Cause.** The cancellation of the withdrawn message carried its fingerprint, which the outbox does not keep. The receiver took it as the proof
  of the earlier messages, and removed their samples. If the next message had no verdict, nothing that the sender could compare was left.
- **Fix.** A withdrawn message has no fingerprint, and ends its run at the receiver. So the message before it keeps its entry.
- **Not chosen.** Clearing the next message's `previous_value` too passed the same test. But it links across the withdrawn message without a
  comparison, so a reverted sender's later message could have proven another history's.
- **Test.** `WithdrawnFingerprintTest`, and `WithdrawnMessageJoinsNoTwoHistories`.
- **Cost.** Each timeout adds one run to its stream's chain.
