# An evicted message that was due was evicted again before the application took it

**Found by.** The simulator, as a stall in a sweep of random seeds.

**Symptom.** With a busy application and a small budget, one message was transmitted 118 times for 20 hand-overs.

**Cause.** The eviction did not compare the due time with the clock, and a due message is pulled again at once.

**Fix.** A message that is due causes no eviction.

**Tests.** `RetryTest.EvictedMessageThatIsDueWaitsForABusyApplication`.

**Cost.** It keeps its memory until its turn.
