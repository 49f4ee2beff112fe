# A waiter behind a held message stopped all messages of its name

**Found by.** An independent tester (a model) of the fixes to the receiver's queues.

**Symptom.** Under a `memory_quota`, the application held one small message, and another program's large one did not
fit. Small messages that fitted then waited too.

**Cause.** The new queue of a name's limits kept room for the waiter even when only a held message kept it out.

**Fix.** Messages may pass a waiter as long as those that have passed leave room for it, and one at a time otherwise.
The waiter then depends only on the messages from before its wait.

**Tests.** `QuotaWaiterTest`.

**Cost.** Beside a waiter that needs the whole quota, the name's other connections move one message at a time.
