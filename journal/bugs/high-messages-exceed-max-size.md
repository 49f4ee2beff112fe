# High messages exceeded `Outbox::max_size`

**Found by** a review (by a model) of the promises that had been weakened.

**Symptom.** Each urgent lane could store 1 MiB in a full outbox.

**Cause.** The room for the first high message was added to the bound, so that programs without priority kept all of it.

**Fix.** Normal messages leave that room free. All urgent lanes share it. It must be free before a lane opens, or the first high message would wait for the backlog.

**Cost.** Every outbox holds 1 MiB less of normal messages, or a sixteenth less if `max_size` is below 16 MiB.

**Test.** `PriorityTest.BothClassesTogetherStayWithinMaxSize`.
