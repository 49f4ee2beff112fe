# Smaller messages kept a larger one out of their name's limits

**Found by.** Independent testers (models) of the network layer and of its leads.

**Symptom.** Under a `memory_quota`, or the bound on a name's incomplete bytes, one message waited for as long as
another program of the name had a backlog of smaller ones.

**Cause.** The limits had no queue, so each freed byte went to a message that fitted.

**Fix.** Refused connections form a queue, and each connection leaves room for the next message of those ahead of it.
Admitting only the head was not built: a head that then waits for its transfer pool would stop the others. A silent,
paused or detached connection leaves the queue.

**Tests.** The two backlog cases of `SiblingTest`, and `SiblingTest.SilentProgramLosesItsTurnInTheQuota`.

**Cost.** A small message waits while room is collected for a larger one of its name.
