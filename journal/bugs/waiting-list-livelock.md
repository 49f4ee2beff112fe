# Repeated waiting lists displaced the data on a narrow uplink

**Found by:** a reviewer (a model) of the outcome path, in the simulator.

**Symptom:** On 2.8 Mbit/s with a closed window, 27 of 3,000 short messages arrived in 30 s, while the sender offered 37 MB.

**Cause:** Each lost packet restarted the waiting list and the cancellations. Those are up to eight unpaced packets, which
overflowed the buffer and caused the next loss.

**Fix:** Only polls and the 1 s timer repeat them. A loss repeats the status and one frame of each attach.

**Test:** `WaitingListTest.RepeatedListsDoNotDisplaceTheData`.

**Cost:** A lost list or cancel frame is repeated at the next poll instead of at once.
