# A queued message was handed over long after its expiry

**Found by.** An independent tester (a model) of the documented limits.

**Symptom.** With its sender paused, a message was handed over 8 s after `expires_at`.

**Cause.** Only the sender knew the expiry.

**Fix.** The first frame of a message states its remaining lifetime. A second after its end, the receiver drops the
message instead of handing it over, and the sender's cancellation settles it. The receiver gives no verdict of its own,
because the sender may have given the message to a receiver with another store. Without that second, an overloaded
application would always find a just expired message at the head of its queue, and wait.

**Tests.** `QueuedExpiryTest`.

**Cost.** Four to ten bytes per message with an expiry. Earlier releases ignore the extension.

**Corrected.** The ordered messages behind an expired one waited for its sender without limit. If an unexpired one waits, and the
sender stays silent for 15 s, the receiver now stores the verdict of a flagged cancellation, and then lets them pass
(`OrderedMessagesPassExpiredOnesOfASilentSender`). Without a stored verdict, a sender that restarts with a late clock would
transmit the message again, after its successors. Without transactions that verdict gives `unknown`, since another
receiver may have had the message; the wait lets a short outage still end in `not_delivered`.

**Corrected again.** An independent tester (a model) of recorded histories paused the receiver while the first frame arrived. The lifetime
counted from the read, so the message was handed over late by the length of the pause. It now counts from the datagram's arrival, and
so does the sender's silence, or the successors would wait for a sender that is gone (`LifetimeIncludesTheTimeInTheSocketOfAPausedReceiver`).

**Open.** TCP reads have no time of arrival, and `DatagramReader` takes a timestamp that is over 10 s old for a step of the wall clock
(`test_long_pause_hands_over_expired_message`). Untried: `SO_TIMESTAMPNS` on TCP sockets, and detecting steps from the offset between the
two clocks. Both also change the input of the leases and the link controller.
