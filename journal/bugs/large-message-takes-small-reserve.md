# Small messages waited for a large one while long transfers held the rest of the budget

**Found by:** a developer, when other frame sizes made `SlowSenderTest.TransfersOfOneSecondHoldUpNoFastSender` fail.

**Symptom:** Up to 150 ms instead of 80 ms, at 7 of 9 nearby line rates.

**Cause:** The medium and slow pools together left room for exactly one largest message. The empty fast pool took it, with the reserve of the small ones.

**Fix:** In a budget of at least eight largest messages, those two pools leave room for one and for that reserve. All 9 rates then passed.

**Test:** That one, unchanged.

**Cost:** At most one long transfer fewer at a time in a full budget of that size.
