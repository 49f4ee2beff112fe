# A held message stopped the retries of its connection

**Found by.** An independent tester (a model) of the fixes to the core.

**Symptom.** Under a `memory_quota`, the application held one large unordered message. A small one that it had released
with a delay of 1 s never came back.

**Cause.** [An earlier fix](pulls-keep-new-messages-out.md) postponed a pull until the previous one was admitted. A
message of that pull did not fit beside the held one, so the postponement had no bound.

**Fix.** The next pull begins at most 5 s after the previous one last received data.

**Tests.** `SiblingTest.PullThatAHeldMessageStallsStopsNoRetries`.

**Cost.** A retry can be 5 s late. Admission is still by sequence, so a message behind one that does not fit waits for it.
