# A lane never returned to its listed member

**Found by:** The simulator's fault seeds, about 1 in 1,500.

**Symptom:** A lane stayed at a standby for 10 minutes, although its primary was idle.

**Cause:** A return to a member that was left for slowness needed spare capacity. In all five seeds that were traced, the idle member's memory never counted as open.
A link estimate that no load raises, or a store that takes just over 100 ms, could refuse a return for ever in the same way.

**Fix:** After 30 s of refusals, the return is a placement, and accepts twice the wait. This covers each of those causes, where a repair of the memory's test would cover one.

**Cost:** A member that is full but prompt gets its lanes back after 30 s, and may lose them again.

**Tests:** `MovePolicyTest.ReturnIsRefusedForLongOnlyByAPrimaryThatIsMuchSlower`, and the seeds 7300475, 4300000487, 4300002940, 1340000787 and 1340004900.
