# A sender's stopped clock hid a copy's delivery

- **Found by** the simulator, whose oracle then excused it.
- **Symptom.** A copy delivered a message, the store was wiped, and the original, which had been suspended meanwhile, sent it unflagged.
- **Cause.** A message counted as younger than the receiver's exclusive time by the monotonic clock, which had stood still.
- **Fix.** Its age includes the time by which the wall clock has gained on that clock since the start. The exemption is gone.
- **Test.** `FirstOwnerTest.AgeOfAMessageIncludesASuspensionOfItsSender`.
- **Cost.** A forward step of the wall clock can flag what is stored before the first attach to a store.
