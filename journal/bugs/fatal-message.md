# One message crashed the members in turn, without end

**Found by** an independent tester (a model) of the group's peers.

**Symptom.** Three consumers had `max_delivery_count = 3`, and the `apply` of one message ended its process. There were 45 to 49 crashes in 55 s, and another gateway waited for up to 6.3 s.

**Cause.** Only the receiver's memory counted hand-overs, and the connection took the message to the next member at once.

**Fix.** A sender names as *suspects* the messages that were pending while it lost three receivers without progress. A receiver with `max_delivery_count` and a shared store hands over one suspect at a time, in a batch of its own.
It records each such attempt in the store first, and removes it once the application has settled or released the message. An attempt that [its receiver finds after a restart](cuts-reject-valid-message.md) has ended with its process.
After `max_delivery_count` of those, but at least 2 and at most 64, the message is rejected.

**Options that were not built.**

- A count at the sender needs no row. But a sender cannot tell a crash from a cut path, or its own message from another gateway's as the cause, so it would reject valid messages.
- Recording every flagged hand-over needs no help from the sender, but adds a commit to every failover.
- Recording suspects without taking turns counts each message that follows the fatal one from member to member.

**Tests.** `FatalMessageTest.*` in the simulator, and `test_fatal_message_is_rejected` with real processes.

**Cost.** Each attempt at a suspect takes up to two commits, and a receiver hands over fewer than 200 suspects a second. Other messages cost one comparison. The attach request has a new optional parameter, and the store a new row.

**What remains.** The message first causes three crashes, and three more after each restart of its gateway. A gateway of release 0.3.0 names no suspects. A directory store records no attempts, and without `max_delivery_count` nothing is rejected.
