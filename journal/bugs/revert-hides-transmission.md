# A reverted sender repeated messages without a flag, or reported them as `not_delivered`

**Found by** the revert histories of the simulator. An independent tester (a model) showed both in a virtual machine, for 5 of 5 messages.

**Symptom.** A snapshot had messages that waited for a paused receiver. The discarded run transmitted them, and the receiver was killed. After the revert they came again unflagged, or a close reported them as `not_delivered`.

**Cause.** The sender took its own record of a transmission for proof. A revert removes that record, and a silent receiver looks the same with and without one.

**Fix.** A discarded run can reach a receiver only through the snapshot's attach, or through a new one.

- If the owner changes without a drain, the sender flags every message that it had accepted before the detach.
- If the store's previous attach is not the last one that was answered, the reply says so, and the sender flags every pending message.
- A close reports `unknown` for the messages that were waiting when a receiver gave its last answer, if that receiver then fell silent.

| Option that was not built | Reason |
| --- | --- |
| Flag every pending message at each change of owner. | All messages of an outage would be flagged, and their expiries be `unknown`. |
| Compare the elapsed times of both ends. | That needs a threshold, and misses a short discarded run. |
| A close gives `unknown` for all that was accepted before the detach. | A burst to a receiver that is down would never be `not_delivered`. |

**Cost.** After a receiver's crash, an outbox in memory has its whole backlog flagged, as a durable one has with a shared store. A close during that outage reports this backlog as `unknown`.

**What remains.** In each case both ends are in the same state as without a revert, and the cautious answer would apply to every first attach or every close.

- The store has also lost its record of the discarded run's attach.
- The sender closes before it has noticed the silence, or no receiver has answered since it accepted the message.

**Test.** `RevertFlagTest`, `DetachedRevertTest` and `RevertCloseTest`, with three planted bugs. The revert oracle now requires the flag of a repeat under the same id,
and accepts a false `not_delivered` after a withdrawal only if the store was rolled back too.
