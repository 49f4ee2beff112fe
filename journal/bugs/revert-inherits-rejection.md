# After a memory revert, a new message was rejected for the size of a discarded one

**Found by:** the developer of [the fingerprints](reverted-sender.md), by reading; then shown in the simulator.

**Symptom:** A message of 2,000 bytes got `kRejectedTooLarge` and never arrived.

**Cause:** The receiver rejected an oversized message as soon as it knew the size: from a waiting list, or from any fragment. Only a first fragment has a fingerprint, so the
verdict was stored without one, and an attach could not tell the two messages apart.

**Fix:** A waiting list ends with the tag and the fingerprint of each message above the receiver's limit. A fragment causes the rejection only if it is the first.

**Test:** `ReceiverRejectionTest.NewMessageInheritsNoRejectionForSize` and `OversizedMessageWhoseFirstFragmentIsLostStoresItsTag`.

**Cost:** Up to 24 bytes in a waiting list for each oversized message, which earlier builds skip. If its first fragment is lost, the rejection waits for the retransmission.
