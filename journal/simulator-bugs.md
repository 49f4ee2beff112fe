# Bugs that the simulator found

The first 3,000 seeds on the new core gave no false `delivered`, no lost stored message and no credit
error. Every safety bug found since involves a standby, a clone or both ends being restored. Seeds
marked * are from an earlier version of the fault generator.

## Safety

**An expired lease skipped the store** (seeds 75*, 809*, 621). A paused primary woke up and handed over
its queue, flagged, although the standby had settled those messages and later ones. The flag kept P3,
but order broke, and without transactions the effect was repeated for nothing. The queue now reads the
store first, finds the higher epoch and discards. Cost: one store read per message while a sender with
standbys has been silent for 400 ms.

**A delayed packet renewed the lease** (1463, 3380). The lease ran from a packet's arrival, the
sender's quiet time from its departure. A packet held for 5 s made the former primary hand over an
unflagged repeat. Options:

- Echo the receiver's clock in the status frame. Exact, but it changes the wire format and needs a
  quiet time that grows with the round trip.
- Subtract the excess over a windowed minimum of the delay. Wrong: after a long partition the window
  has forgotten the good samples, and the late packet is its own minimum.
- Chosen: a minimum that rises by at most 0.1% of elapsed time (clock drift), bounded early in a
  session by the reported round trip. An error on the safe side only costs store reads and flags.

**A restarted sender ignored the lease** (1461, 1989, 6051, 7431, 10884, 14023). It had been on the
standby, started again with the primary 20 ms later, and both handed over. Holding hand-overs at the
receiver after an epoch change would cost nothing in the usual start, but fails if that receiver
restarts within the lease. A connection with standbys now waits 500 ms before its first attach.

**A clone's transmissions were not flagged** (67*, 141*; 9 of the first 3,000). Only what the sender
itself had transmitted became a possible repeat. A clone delivered a message, the receiver crashed
before its receipt, and the original then sent it unflagged. Now a session that ends without a drain
flags every stored message. The complete rule would flag whatever was stored before the receiver
process started; that flags the first messages of any gateway that starts before its aggregator, and
everything across a planned restart, to cover two live copies plus a crash. Rejected; the remainder
is a documented limit. Transactions keep the effect exactly once even then.

**False `outbox_behind`**, twice. With an old receipt store, the only streams that it knew were ones
the outbox had already forgotten (223*, 2123); they are now recognised by their lower sequence numbers.
And a primary and its standby numbered streams independently, so a predecessor could look newer than
its successor (3457); indexes are now raised along the attach request's list. Using sequence numbers
alone would have fixed both, but misses an outbox that was wiped and later restored.

## Liveness

**The slow pool had no order** (9613). A slow sender with a backlog took its share again in the call
that released it. With four senders at 1 Mbit/s and room for one, two delivered nothing in 60 s. The
longest waiter now goes first. A sender also stayed "slow" for ever if its later transfers were too
short to be measured.

**Near senders starved on an overloaded link** (12454, 39258). Fair shares sum to more than the link,
and distant senders book the calendar first, so the excess came entirely out of the nearest. With 40
senders at 80 ms and one at 2 ms on 1 Gbit/s, in messages per second (near / distant):

| Change | Near | Distant | Second incast burst |
| --- | --- | --- | --- |
| none, overcommitment 1.15 | 3 | 195 | 765 ms |
| deeper queue after 64 refusals | 34 | 178 | not run |
| overcommitment 1.0 | 94 | 170 | not run |
| overcommitment decays after 32 refusals | 23 | 180 | 765 ms |
| after 16 (chosen) | 42 | 176 | 778 ms |
| after 8 | 75 | 173 | 775 ms, and 1,793 drops in `peak-bursts` against 646 |

This ends the starvation and does not make shares equal. The same excess turned weights of 3:1 into
2.4:1, so there is no overcommitment while weights differ.

**A presumed burst stopped all grants for 25 s.** With `standing_credit` far above the buffer, the
pacer booked all of it. Capping the modelled queue at the buffer left 10 s, as slow senders' shares
are spread over seconds; the booking is now also limited to 250 ms.

**A status with rate 0**, sent while the only path had timed out, put the next grant 600 ms away. A NAT
rebinding cost 451 ms instead of one round trip.

**The uplink model** fell to 12 KB/s on a clean 100 Mbit/s path after one burst of trims, and never left
start-up on a long path with a shallow buffer (2883, 49338, 59004): each burst lost its tail to a
timeout, which gave no sample. journal/uplink-model.md has its replacement.

The first run of 100,000 seeds had five failures, all stalls, from two causes:

**A rate too low to be measured** (13490, 38350, 77839). One first sample of 3 KB/s on a clean 3.7 Mbit/s
path put the model at its floor. There a run is one packet long and gives no sample, so it stayed. The
first guess, that serialisation delay was taken for a queue and drove a spiral, was wrong: the trace had
no samples at all. Below 100 KB/s the rate now grows 5% per round without loss or queue. The longest
stall of these seeds fell from over 60 s to 7 s.

**Revocation without end** (32189). A sender that managed about 8 KB/s, against a required 16, lost its
partial message every 2.3 s while others waited for memory. Each such revocation now halves its
required rate, down to an eighth. Seed 49519 passed after a change of timing and was not explained; it
had the same signature as 2883.

The same 100,000 seeds then ran differently, and three others failed:

**Probes postponed every poll** (75811). With a one-way cut and a 600 ms return path, a probe was always
in flight, so the poll that repeats the list of waiting messages never ran, and the receiver never
learned of them. The list is now repeated at least once a second.

**The clone fix was incomplete** (76080): it missed messages stored between two sessions. They are now
flagged at the next attach.

**A wrong measured rate survived timeouts** (4984). On a buffer of one packet every run lost its tail to
a timeout, which counted as overflow only while the rate was still a guess. It now also counts from the
fourth such run in a row. The simulated `peak` latencies did not change; that seed still stalls for 26 s.

The third run of these seeds passed. They are the seeds that the fixes were made for, and each of the
two earlier runs failed on different ones, so a new range or a change of timing may well find more.

## Planted bugs

The script caught 21 of 22. It missed the removed clone fix: 6,000 seeds do not reach it, and its
directed test used a message so small that the original sender had transmitted, and so flagged, it
anyway. With a 2 MiB message the test fails under that patch and passes without.
