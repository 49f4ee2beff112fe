# Sending during the wait: early rates

Problem: with conditional credit (`first-grant.md`), p99 on `peak` was 64 ms in simulation and 67 on real
sockets, behind `tcp-striped` at 64. Figures are simulated, `peak.toml` for 6.5 s, seed 1, unless stated.

## Who was late

2.4% of the messages took over 55 ms. By the sender's round trip and the size of the message that held
them up, in percent of all messages:

| Round trip | Under 64 KiB | 64 to 512 KiB | Larger |
| --- | --- | --- | --- |
| Under 20 ms | 0.11 | 0.06 | 0.17 |
| 20 to 30 ms | 0.28 | 0.31 | 0.13 |
| Over 30 ms | 1.05 | 0.22 | 0.03 |

So about 60 distant senders with small messages made nearly half of the tail.

## A wrong argument

`first-grant.md` says that pacing a larger share over the first round trip is as slow as waiting. That
holds if all senders get it. But in a burst the near senders have been stopped by the time that the distant
ones' data arrives, and the link is then largely free. A few distant senders can share most of it, at 5 to
10 MB/s each, and send 64 KiB in a third of the wait.

## What each part gains

| Change, each on top of the one before | p50 | p99 | Control packets |
| --- | --- | --- | --- |
| Before | 27.7 | 64.3 | 425,000 |
| Early rates that sum to 0.4 of the link, weighted by the 8th power of the round trip | 27.4 | 59.3 | 425,000 |
| 0.8 of the link instead (drops 1,500 to 3,900 packets in a burst) | 27.3 | 58.2 | 423,000 |
| Equal standing credit, no longer by round trip | 24.6 | 58.1 | 385,000 |
| At 0.6 of the link: also half of each sender's own recent rate | 22.5 | 58.5 | 392,000 |
| Rates and standing credit sized by a model of the burst (the default) | 24.4 | 59.1 | 388,000 |

The last row also has the repair threshold of `tail-repair.md`, worth 0.4 ms.

Fixed fractions were not safe. With the same round trip for all senders they dropped 2,643 packets in a
256 KiB burst, and with 10,000 senders the smallest step alone would have been 40 MB. `BurstModel` now
computes the queue for the senders that are there, and the sender earns each step from a token bucket.

The model's one free constant is the ordinary load that it assumes. Drops of one burst on top of the peak:

| Assumed load | p99 | 256 KiB burst, seed 4 | 64 KiB burst of `peak-bursts`, seed 1 |
| --- | --- | --- | --- |
| 0.62 | 58.9 | 1,240 | |
| 0.65 | 59.2 | | 765 |
| 0.69 | | | 171 |
| 0.73 | | | 32 |
| 0.77, and 0.9 of the buffer | 60.2 | 0 | |

It is 0.7. Each column is the worst of four seeds; the others dropped nothing. In seed 4 ordinary traffic
had the link full when the burst came, and the inflow stayed at 1.3 times the link for 20 ms.

With three senders on long, fast paths (`few-fast.toml`) every message had waited a whole round trip. Adding
the recent rate to the share, sharing equally among few senders, and lifting the 512 KB cap for this part of
the credit took p50 from 93 to 53 ms and p99 from 232 to 157; on `satellite.toml` p99 fell from 1,022 to 743.

## What failed

- **Early bytes on the slow path first**, since they arrive later anyway: p99 60.9 against 58.9. Probably
  each step is planned as if the whole backlog could follow, so small messages went the slow way.
- **More repair** (a seventh of the residual loss, and near senders too): 0.6 ms for 3.3% more bytes. Without
  any loss p99 is only 2.8 ms lower.
- **Other weights.** The 4th power lost 0.7 ms; the 6th and the 12th changed nothing.

- **The whole recent rate**: p50 21.5, but about 1,000 drops on one seed of three.

## The last messages of a burst

A 64 KiB burst on top of the peak ends with the senders that had several MiB queued before it. Weighting
senders by their backlog, always, took the worst seed from 276 to 228 ms but added 10 to 20 to the others, and
would have overridden the configured weights. Weighting by the size of the oldest message, for 250 ms after a
burst, took seeds 1 to 4 of `peak-bursts` from about 272, 212, 180 and 157 ms to 211, 187, 176 and 203. It costs
the other messages up to 5% of their p99 in that time. It starts one distant round trip after the detection:
starting at once dropped 476 packets instead of 137.

## Three faults that it exposed

- The calendar reserved a burst's early rates from each account's last report, which for an idle sender
  predated its offer. `incast` dropped up to 924 packets.
- It reserved the whole early credit of every sender even for a 64 KiB burst, which then took 25 to 40 ms
  longer. It now reserves no more than the size of the message that revealed the burst.
- A large conditional grant to a 1 Mbit/s sender expired unspent, but its reservation held back the next
  grant for 5 s. An account's reservations are now bounded by the credit that it still holds. That replaced
  the special case for a sender that speeds up.

## Why not 55 ms

What is left is mostly messages of 200 KiB and more from some 300 senders at 15 to 30 ms, and the messages
behind them. Taking 3 ms off those means 75 KB more for each, 22 MB in a burst. Between 10 and 46 ms after
a burst begins, the link and its buffer have room for about 24 MB, and about 16 are given out. Early rates
of three times the link reach 54.4 ms. A sender could also skip its early rate for a message that will be
late anyway, so that each burst size uses the room once. That moves lateness past the 99th percentile
without removing any, and I did not build it.

The target for p99.9, half of `tcp-striped`, is 69 ms against our peer. The ideal scheduler needs 87.

While a third of the best paths are cut, the ideal scheduler's worst second is 53 ms, ours 97, and ours with
unlimited standing credit 75. The target, 0.65 of our striped peer, is about 80. So it too needs credit that is
not safe in a burst.

## Real hosts

Sending 600 withdrawals takes the I/O threads 1.6 to 2.3 ms, and the gateways start a burst up to 5 ms apart.
A deep buffer absorbs the resulting leak. Behind 512 KiB the start of a burst dropped 800 to 2,700 packets, so
the wait there is now 2.3 ms longer. See also `resident-memory.md`.
