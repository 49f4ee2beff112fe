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

**Corrected for long pauses, and in part for TCP,** which that tester had also shown. TCP reads had no time of arrival, and a UDP timestamp that was over
10 s old counted as a step of the wall clock. A smaller forward step made waiting data look older, and could expire a live message (found by reading).

- `ArrivalClock` detects a step from the offset between the two clocks, and takes the later of the two possible arrival times. It accepts
  any timestamp since the socket was last empty.
- A receiver's TCP sockets have timestamps too. The kernel gives waiting data that of the last segment behind it, so data that has waited for
  over 1 s is dated by the sender's session clock. Dating all data so would drop live messages after a suspension of the sender's host.

`test_paused_receiver.py` has both transports, and `ArrivalClockTest` the steps. No test steps the kernel's clock. It costs one more clock
read for each socket read.

**Still open on TCP.** No fix was tried for either case.

- An independent tester (a model) of the command paused the receiver while its sender kept running. The hand-over was late by the rest of the pause, 2 to 9 s.
  The sender's probes keep the timestamp fresh, so `estimate_arrival_time` relies on its cancellation. By reading, that only marks the delivery, and
  `pop_ready` does not check the mark. The test above stops its sender early, and so misses this. `test_running_sender_hides_expiry_from_paused_tcp_receiver`
- The tester of recorded histories cut the link for 2 to 3.3 s, and a message was handed over 3.2 s after its expiry. The kernel retransmits the frame with the
  lifetime that it had at the write. `TcpOutageHandsOverExpiredMessage`

**A stop of the receiver's clocks before the message.** Seed 520054114 at `bf6ba01` handed a message over 54 ms late. All clocks of the receiver had stopped for 111 ms before the message was accepted. The next status
corrects the estimate of the sender's clock only to within its own one-way delay, so a shorter stop leaves the same timestamps as a path whose delay has fallen by that much. Assuming a stop would need a round trip before each
hand-over, and the clocks could stop after that too. The manual excludes such a stop, and the oracle now excuses up to 500 ms of those before the acceptance. It first excused their whole length, so one long stop hid every later fault of that receiver.

**Limits.** The lifetime excludes the time in the network, and a step of the wall clock during a pause can add up to its size. So can the time until
the last TCP segment, if that arrives in the last second of the pause and its sender then stops before the expiry.
