# Statuses on a slow path made every grant expire before it arrived

**Found by** a developer (a model), with seed 22001075 of the fault simulator.

**Symptom.** A capped sender with paths of 20 and 600 ms forfeited each grant, for ever.

**Cause.** Credit expires three round trips of the fastest path after the timestamp that its window echoes. That was the
newest status's, which was always a probe of the slow path, and so 300 ms behind.

**Fix.** The window echoes the newest status of the path with the shortest delay, unless that has had none for 10 s.

**Test.** That seed in `RegressionSeedTest`.

**Cost.** None.
