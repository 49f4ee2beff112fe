# Tail probes against Reed-Solomon repair

Problem: once conditional credit had shortened the wait, loss cost 9 ms of p99 (72.2 against 62.9 without
loss). A distant sender's retransmission adds 30 to 40 ms to the message and to all behind it.

Figures are simulated: `peak.toml` for 9 s, seed 1, commit `7d2335f`. "Timeout only" resends on another
path at the first timeout, about one round trip after the packet.

| Loss | Timeout only: p99 / p99.9 | With repair | Wire / payload |
| --- | --- | --- | --- |
| Independent, as in `peak` | 70.9 / 124.0 | 63.6 / 114.7 | 1.056, 1.074 |
| In runs of 4 | 66.9 / 124.6 | 66.1 / 121.4 | 1.056, 1.072 |
| None | 61.6 / 111.2 | 61.9 / 111.0 | 1.055, 1.068 |
| `peak-cuts`, worst second | 110.4 | 98.2 | 1.056, 1.074 |

Repair removes 7.3 of the 9.3 ms with independent loss, twice what the idealised model predicted, because
loss matters more once the wait is shorter. With loss in runs it gains under 1 ms. Without loss it wastes
1.3% for the first seconds, until the estimate has decayed from its starting value of 0.2%. It is on by
default.

## Design

- **Columns, not packets, are coded.** Packet sizes vary with the path's MTU, the status frame and the
  tail of the previous message. Symbols aligned to packets would need a packet map at the receiver, and
  fixed symbols would lose two per packet. Coding each byte column of a block by itself makes any
  contiguous loss of up to one stride a single erasure per column. Data packets leave 11 bytes unused so
  that a repair frame of that stride fits the same MTU.
- **Only where it matters.** The receiver advertises 1.6 times its distant senders' round trip. A message
  is protected only if a retransmission would take it past that, and only for its last round trip of data.
  With 1.2 times, p99 improved by 0.1 ms for 1.9% more bytes.
- **Rows by expected loss.** Accepting a residual failure rate of 0.3% gave p99 61.4 at 1.082 wire bytes,
  and 1% gave 62.0 at 1.068 (measured before the safety fixes in `first-grant.md`). It is 0.7%.
- **Not under backlog.** At first every message in a congested link's backlog was past the target and got
  repair: `peak-bursts` sent 1.105 and drained more slowly. Now only a sender's last message does: 1.072.

## Later changes

- **The last block first.** Five of 600 senders finished an `incast` burst 40 to 70 ms late. Their traces
  showed one lost packet near the end, no repair for it, and no credit left to resend it. The rows were
  queued from the first block on, so those of the last block were the ones dropped when credit ran out.
  Reversing the order took the second burst from 840 and 823 ms (seeds 2, 3) to 769 and 765. A larger credit
  reserve instead cost 10 to 30 ms, because the calendar books it.
- **A retransmission counts as 1.5 round trips**, not 1: a timeout takes longer than one, and the copy usually
  takes a slower path. p99 fell by 0.4 ms for 0.5% more bytes.
