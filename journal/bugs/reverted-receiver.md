# A receiver whose memory was reverted stalled without a report

**Found by:** an independent tester (a model) of the reports, with QEMU snapshots.

**Symptom:** Its connections stayed up, delivered nothing for 60 s, and 10 lost confirmations were not reported.

**Cause:** Positions were compared only at an attach, and the session survived the revert.

**Fix:** The sender ends the session when a used packet number has other contents or a newer ack, and the receiver when a status
acknowledges outcomes that it never logged. The next attach reports `receipts_lost`. After either, the sender flags what it had
transmitted, since the receiver keeps its owner token.

The ack must cover a packet that was sent after a later one had arrived. A first version took any newer ack, and a tester showed that a
late packet on a slow backup path then ended a healthy session (`LatePacketTest`).

**Test:** `RevertTest.ReceiverReportsItsLostReceiptsAndTakesNewMessages` and `ReceiverGetsWhatItHadHandedOverAgainWithTheFlag`.

**Cost:** 128 bytes per path. A duplicate that is more than 8 packets old is decrypted.
