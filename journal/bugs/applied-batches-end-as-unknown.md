# Thousands of applied batches ended as `unknown` after a gateway's kill

**Found by** an independent tester (a model) of the limits.

**Symptom.** Every second batch of a backlog of 30,000 had expired. After a kill of the gateway, 6,809 of the other 15,000 were `unknown`, although most were first applied after the restart.

**Cause.** An attach reply has the fingerprints of 16,384 ranges. It counted each range twice, from the store and from memory. One range without a fingerprint then replaced the excess, and also covered the gaps between them.

**Fix.** A duplicate counts once. The reply lists the excess ranges without their fingerprints, in about 2 bytes each, with one digest of those. A sender that computes the same digest has sent all of them.
Otherwise it treats them as before. That covers the 32,768 ranges that 65,536 pending messages can form.

| Option that was not built | Reason |
| --- | --- |
| The reply lists the gaps, whose later verdicts then count. | The missed verdicts would stay `unknown`, and a message in a gap could adjoin another history's. |
| Further attaches bring the other ranges. | The sender could not transmit until the last one. |

**Cost.** None below the bound.

**Test.** `FingerprintBoundTest.DigestProvesTheVerdictsBeyondTheBoundOfAReply` replaces the test that expected `unknown` there. No test fails if the sender accepts any digest: a reverted sender then still finds the other
history in the remaining ranges, and compares again with a shorter stream.
