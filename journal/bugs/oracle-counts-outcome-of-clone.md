# The simulator's oracle took a clone's outcome for the original's

**Found by:** the fault simulator, seed 31046468.

**Symptom:** "A message with an outcome was recovered as pending".

**Cause:** The product was right. A sender crashed inside the commit of an outcome, which its application therefore never heard. A clone copied that commit from the page cache and
reported the outcome. The power loss then discarded the commit on the original disk, where the message was pending again. The oracle knew a copy's outcome only if that copy had recovered the
message as pending.

**Fix:** The oracle records which sender heard the first outcome. It still fails any outbox that recovers a message as pending after its own application has heard the outcome.

**Test:** The seed, in `RegressionSeedTest`.

**Cost:** None.
