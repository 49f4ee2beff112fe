# An outcome was dropped but acknowledged while its message was not yet stored

**Found by:** the simulator, and an independent tester (a model) on real processes.

**Symptom:** A copy of the outbox delivered a message whose sync was slow or failing in the original. The original never got its
outcome.

**Cause:** The ledger clipped each run to the stored sequences, and the session acknowledged the whole frame. The backlog did the
same beyond its bound on runs.

**Fix:** `apply_outcomes` returns whether it retained the run, and only a retained frame is acknowledged. A detach does not wait
for a dropped frame, since the next attach brings it.

**Test:** `SlowOutboxTest.OutcomeThatArrivesWhileItsMessageFailsToSyncComesAgain`. Ten of each 1,000 fault seeds have disk calls
of up to 1 s.

**Cost:** None.
