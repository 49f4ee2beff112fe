# A reverted endpoint kept sealing packets under used nonces

**Found by:** an independent tester (a model) of the reports, by reading. `RevertTest` confirms it.

**Symptom:** The nonce is derived from the path and the packet number, and both were reverted with the keys. The peer dropped
those packets as replays, so the session went on for up to 15 s, or for good once its numbers had caught up.

**Cause:** Nothing noticed the revert. Whoever recorded both packets of one nonce learns the XOR of their contents and the
authentication key.

**Fix:** The session now ends one round trip after the first such packet, without a close frame from a reverted sender. See
[bug-reverted-sender.md](bug-reverted-sender.md).

**Test:** `RevertTest.SenderFarBehindItsPacketNumbersLeavesTheSessionInOneRoundTrip`.

**Cost:** A replayed packet can cause one control packet per 20 ms to the real sender.

**What remains:** The first flight after a revert still reuses nonces, as does all that is sent while the peer does not answer.
The clock and the random source are reverted too, so only fresh hardware randomness in each packet, or a cipher that tolerates
reuse, would avoid it. Both change the packet format.
