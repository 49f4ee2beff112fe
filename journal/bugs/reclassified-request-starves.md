# A memory request that became small was never admitted

**Found by** a developer (a model) of attaches, with seeds 11000525 and 11007058 of the fault simulator.

**Symptom.** A connected sender's message waited for as long as other senders kept the memory full with small messages.

**Cause.** A request is replaced when its sender turns out to be faster. Since [weights order the larger
requests](weight-ignored-for-large-messages.md), it kept its finish time, which sorted it behind every later small request.

**Fix.** A small request has no finish time, whatever it replaces.

**Test.** `AdmissionQueueTest.RequestThatBecomesSmallStaysAheadOfLaterSmallOnes`.

**Cost.** None.
