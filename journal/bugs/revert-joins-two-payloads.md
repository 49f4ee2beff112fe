# After a memory revert, fragments of two messages were joined

**Found by:** an independent tester (a model) of [the fingerprints](reverted-sender.md), with QEMU.

**Symptom:** The application got one unflagged message with 1,091 bytes of the discarded run and 957 of the reverted one.

**Cause:** Only a first fragment has a fingerprint, so fragments of both runs could complete a message before the first ack ended the session.

**Fix:** The first fragment has a checksum of the whole payload.

**Test:** `RevertTest.FragmentsOfTwoRunsAreNotJoined`.

**Cost:** 4 bytes, and a CRC-32C at both ends, for each message that spans packets. A fingerprint in each frame would have exceeded the 50 bytes of overhead.
