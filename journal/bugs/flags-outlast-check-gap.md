# Messages were flagged long after a pause of their receiver

- **Found by** a developer (a model), who compared each flag of three recorded histories with [the proofs](../limits-of-the-promises.md#where-a-promise-yields-to-another).
- **Symptom.** Of about 2,500 needless flags, 37 were on messages that had been sent over 0.5 s after the pause. The proofs covered the others.
- **Cause.** After [a check gap](paused-owner-misses-copy.md) the receiver knew only the age of the oldest pending message, so it flagged until all from the gap had outcomes.
- **Fix.** Once that age is 250 ms, the status has the end of what the outbox has accepted. The first such status that was sent after the gap ends the flags there.
- **Test.** `CheckGapTest.PendingMessageKeepsNoLaterOneFlagged`.
- **Remaining.** In 16 further histories the proofs covered every flag but those of [one lost attach reply](../open-bugs.md).
- **Cost.** About 7 more bytes in those statuses, which earlier builds skip. A sender of an earlier build keeps the former rule.
