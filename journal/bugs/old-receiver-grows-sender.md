# A sender kept 4 bytes per packet with a receiver of 6d4566f

**Found by:** an independent tester (a model) of [the fingerprints](reverted-sender.md).

**Symptom:** The sender had grown by 46 to 76 MiB after 6.5 GB, without any fault.

**Cause:** That release sends no digest, and `verify_ack` then returned before it removed the authentication tags of the acknowledged packets.

**Fix:** Every ack removes them.

**Test:** `AckVerifier.KeepsNoTagsOfPacketsAcknowledgedWithoutADigest`.

**Cost:** None.
