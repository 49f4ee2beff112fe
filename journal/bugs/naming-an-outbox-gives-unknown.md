# Giving an outbox a name made committed messages `unknown`

**Found by** an independent tester (a model) who checked recorded histories.

**Symptom.** A consumer committed messages of an unnamed outbox while that outbox attached under its new name. About 10 of 1,600 outcomes were `unknown`.

**Cause.** The attach copied the fingerprints before it locked the former connection. The reply then had the later verdicts without their fingerprints.

**Fix.** The attach locks the former connections first.

**Cost.** One more round trip to the store, in that attach only.

**Test.** `ReceiptLog.AnOutboxThatGetsANameHasTheFingerprintOfAClaimDuringItsAttach`.
