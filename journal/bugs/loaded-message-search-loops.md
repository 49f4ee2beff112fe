# A sender looped for ever after an unloaded message was cancelled

**Found by:** not recorded. The bug was in the first version of [the unloading of payloads](unordered-waits-in-backlog.md). A
reviewer (a model) noted that its fix had no test.

**Symptom:** `SendQueue::find_loaded_message` never returned if a message was cancelled or expired while its payload was unloaded.

**Cause:** A cancellation takes the message out of the set of unloaded sequences, but leaves its `is_unloaded`. The search continued at the
first sequence outside that set, which was the same message.

**Fix:** It continues after that message (899cd12).

**Test:** `SendQueue.SearchForALoadedMessagePassesOneThatWasCancelledWhileUnloaded`, which times out without the fix.

**Cost:** None.
