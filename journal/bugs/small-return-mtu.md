# A small MTU on the way back blocked long replies for good

**Found by:** an independent tester (a model) of the network.

**Symptom:** With UDP above 1,000 bytes dropped towards the sender, 20 consumed messages got no outcome in 80 s, and the path
stayed up.

**Cause:** Only the forward size is probed. The small control packets kept the path alive, so neither another path nor TCP was
tried.

**Fix:** Once the oldest outcome has timed out four times, the receiver pads its UDP control packets to the full size. Such a path
then falls silent, and the existing failover and TCP fallback apply. Repeating the oldest run in each packet would not do, because
the longest reply does not fit beside the acks.

**Test:** `ReturnPathTest.RepliesTakeTcpIfUdpReturnsOnlySmallPackets`.

**Cost:** Control packets have 1,200 bytes while an outcome is overdue. The path returns to UDP after each such episode, so a
later long reply waits again. `doctor` still probes only the forward size.

**Corrected** after seed 24003055 of the fault simulator, which is its test. On a return path that queues one packet, the padded packet
displaced the one with a long reply behind it, each time. Every second repetition of an overdue outcome now precedes the control packet.
