# A receipt for 256 or more messages hid a memory revert

**Found by:** an independent tester (a model) of [the fingerprints](reverted-sender.md), with QEMU.

**Symptom:** After a revert, a clean close and a restart of the aggregator, a message that never arrived was `delivered`.

**Cause:** A receipt's token had 8 bits of the sequence, so the claim could not tell which message its fingerprint belonged to, and stored none. Only fingerprints showed that a stream continues.

**Fix:** The token has 18 bits, and the verdicts too show that a stream continues.

**Test:** `AClaimOfTheMostPendingMessagesStoresItsFingerprint`, `AnAttachShowsThatAClaimContinuesBeyondTheListedSequences`.

**Cost:** A claim is fenced by its epoch and 46 bits of the token.
