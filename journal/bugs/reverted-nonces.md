# A reverted endpoint kept sealing packets under used nonces

**Found by:** an independent tester (a model) of the reports, by reading. `RevertTest` confirms it.

**Symptom:** The nonce is derived from the path and the packet number, and both were reverted with the keys. The peer dropped
those packets as replays, so the session went on for up to 15 s, or for good once its numbers had caught up.

**Cause:** Nothing noticed the revert. Whoever recorded both packets of one nonce learns the XOR of their contents and the
authentication key.

**Fix:** The session now ends one round trip after the first such packet, without a close frame from a reverted sender. See
[reverted-sender.md](reverted-sender.md).

**Test:** `RevertTest.SenderFarBehindItsPacketNumbersLeavesTheSessionInOneRoundTrip`.

**Cost:** A replayed packet can cause one control packet per 20 ms to the real sender.

## Second fix: salted nonces

The first flight after a revert still reused nonces. The kernel's random source is reverted too unless the hypervisor signals the
revert, so the nonce now includes a 32-bit MAC of the plaintext, as in a SIV mode. Two different packets with one number share a nonce
with a probability of 2^-32. The salt replaces 4 bytes of the tag, and the peer verifies both.

A first attempt appended the salt. It broke the bound of 50 bytes of overhead, and `PathTest.SlowLineCarriesFewBytesOtherThanPayload`.

**Test:** `Protector.TwoRunsFromOneSnapshotUseDifferentKeystreamsForOnePacketNumber` and `test_real_endpoints_salt_every_nonce`. They
replace `RevertReusesNonces`, which compared packet headers in the simulator, where nothing is encrypted.

**Cost:** Sealing and opening 1,472 bytes takes about 0.95 µs instead of 0.45 with ipsec-mb, and 4.7 instead of 2.2 with OpenSSL (one run each, on a
loaded machine). The keys take twice the memory. A session with 6d4566f has no salt.
