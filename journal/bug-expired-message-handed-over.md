# A queued message was handed over long after its expiry

**Found by.** An independent tester (a model) of the documented limits.

**Symptom.** With its sender paused, a message was handed over 8 s after `expires_at`.

**Cause.** Only the sender knew the expiry.

**Fix.** The first frame of a message states its remaining lifetime. A second after its end, the receiver drops the
message instead of handing it over, and the sender's cancellation settles it. The receiver gives no verdict of its own,
because the sender may have given the message to a receiver with another store. Without that second, an overloaded
application would always find a just expired message at the head of its queue, and wait.

**Tests.** `QueuedExpiryTest`.

**Cost.** Four to ten bytes per message with an expiry. Earlier releases ignore the extension. The ordered messages
behind an expired one wait for its sender.
