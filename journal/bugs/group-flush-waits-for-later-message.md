# `Group::flush` waited for messages that were accepted after the call

**Found by** an independent tester (a model) of lanes and priority.

**Symptom.** While one thread was in `Group::flush`, another sent a batch that could not be applied. The flush ended with `timeout`, 23 s after its own messages were delivered.

**Cause.** It read each connection's next sequence only once the previous connection had finished.

**Fix.** It reads all of them first, as the flush of the C interface already did. There is no cost.

**Test.** `GroupTest.FlushIgnoresALaterMessageOfAnotherConnection`.
