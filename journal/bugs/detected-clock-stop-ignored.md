# A detected stop of the clocks did not count toward an expiry

**Found by** a review that compared the documented limit with [its proof](../expiry.md). The proof covers a stop after the sender's last packet, and the manual excused every stop since the session began.

**Symptoms,** in the simulator:

- A message with 10 s to live waited in the queue while the receiver's clocks stopped for 5 s. Statuses arrived for 3 s more, and the message was still handed over after its expiry.
- After a stop, on a path with a round trip of 1.5 s, the one-way delay was added to every later deadline.

**Cause.** A deadline was converted once, at its arrival. A status that contradicted the estimate of the sender's clock lowered it only to the status's upper bound, which includes its delay.

**Fix.** If the statuses lower the estimate by over 100 ms beyond a drift of 0.1%, the clocks have stopped. The deadlines that have arrived then count as passed, and so do new ones until the sender echoes a pull
from after the detection. That is the existing path for an estimate that is too early: the message is dropped and pulled again, and only the sender withdraws it.

| Option | Why not |
| --- | --- |
| Shift the queued deadlines by the measured stop | The measurement is short by the status's delay, which has no bound in a TCP queue. |
| Take every contradiction for a stop | A sender whose clock is slightly fast would have its messages pulled again every few seconds. |
| Compare each status only with the previous one | A backlog of statuses shows a long stop in small steps. |
| Invalidate the deadlines of all senders | One sender with a wrong timestamp could force all others to transmit again. |

**Cost.** 8 bytes for each held message, and one relaxed load at a hand-over. After a stop, the messages with an expiry, and the ordered ones behind them, are transmitted again.
`is_expired()` is then true for those that the application holds.

**Oracle.** It excused 500 ms of any stop before the acceptance. It now does so only for stops of up to 1.1 s, which a round trip can hide. It still excuses the stops since the acceptance, because it
does not know which status the receiver has read; the directed test covers those.

**Tests.** `QueuedExpiryTest.DetectedClockStop*` and `SenderSessionClockTest`.

## What remains

Only the same session can show a stop, because each session has its own clock. If a stop outlasts the session, a message that was queued before it keeps its deadline.
The sender withdraws it in the new session as soon as it expires, so a late hand-over also needs that sender to be silent again. Invalidating all deadlines at each new session would close that,
but would transmit those messages again after every reconnect, and would drop the unexpired messages of a killed sender with an outbox in memory.
A clock that spans a sender's sessions needs a field in the attach. Test: `ClockStopThatEndsTheSessionDelaysAnExpiry`, which is expected to fail.
