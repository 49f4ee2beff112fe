# The round trip for the first grant

Problem: with safe standing credit, p99 on `peak` was 81.5 ms; with unlimited standing credit it was
55.3 ms and bursts were ruinous. The goal was 55 ms with bursts that drop nothing. **That goal was
missed: the safe default reaches about 64 ms in simulation.** `early-rate.md` continues from there.

All figures here are simulated (`pullwire-lab simulate`, `peak.toml` for 9 s, seed 1) unless stated.
Commit `7d2335f` has each mechanism behind an environment switch, which a later commit removed.

## Where the slowest 1% went

By taking one cause away at a time, on the baseline:

| Run | p50 | p99 | p99.9 | Cause isolated |
| --- | --- | --- | --- | --- |
| Baseline | 25.4 | 81.5 | 137.5 | |
| Unlimited standing credit | 19.3 | 55.3 | 107.1 | Waiting for a grant: 26 ms |
| No loss | 25.2 | 74.1 | 121.8 | Loss: 7 ms, and 13 ms once the wait is gone |
| Neither | 19.2 | 41.9 | 97.4 | Uplink model and scheduling: 3 ms above the floor of 39.0 |

Order costs 3 ms at p99 and 27 ms at p99.9 (unordered: 60.9 and 90.8, against 64.1 and 117.5). The host
costs 2 to 3 ms: real sockets gave 65.9 to 67.1 where the simulator gave 64.1.

## Why no division of standing credit can win

What N senders may send before the receiver can react is bounded by the buffer plus the link rate times
the spread of their delays. Pacing a larger share over the first round trip makes the message as late as
waiting would. Only an earlier *reaction* helps.

## Conditional credit

The receiver hears of a burst from its nearest senders after about 4 ms. Its withdrawal reaches a sender
at one-way delay d by 4 ms + d. So a sender that waits that long and hears nothing may go, where a grant
would take 2d. For d = 17 ms that saves about 10 ms. Silence is the permission, so it costs no packets
until there is a burst.

| Configuration | p50 | p99 | p99.9 | Wire / payload |
| --- | --- | --- | --- | --- |
| None of the three | 24.7 | 80.6 | 133.9 | 1.055 |
| Conditional credit alone | 24.5 | 72.6 | 122.9 | 1.056 |
| Tail repair alone (`tail-repair.md`) | 24.9 | 75.2 | 121.1 | 1.073 |
| Shares by round trip alone | 27.4 | 78.3 | 131.5 | 1.056 |
| All but conditional credit | 27.8 | 71.4 | 120.2 | 1.076 |
| All but repair | 27.2 | 70.9 | 124.0 | 1.056 |
| All but shares by round trip | 24.7 | 66.1 | 114.7 | 1.072 |
| **All three** | 27.5 | 63.6 | 114.7 | 1.074 |

Shares by round trip trade 2.8 ms of p50 and 9% more control packets for 2.5 ms of p99. They stay because
p99 is the headline.

What went wrong on the way (drops in `peak-bursts`, where 0.01% is about 560 packets):

1. **One wait per sender: 21,877 drops, p99 61.4.** A fifth of the senders are already waiting for some
   message when a burst starts, and they sent their part of it at once. Now each byte waits by itself:
   9,302 drops, p99 63.2.
2. **Wrong guess: detection is too slow.** A second bucket for the nearest 5% of senders moved detection
   from 5.3 to 4.1 ms. Drops fell only to 2,538. A log of the requests showed the 64 KiB burst arriving 1.8 ms
   late: ordinary traffic had built that much ingress queue. The wait now includes half the buffer's time.
   With a quarter there are 6,318 drops for 0.5 ms of p99. The edge is sharp, because a sender that
   goes sends several milliseconds of its uplink in one batch.
3. **Cold start: 38,514 drops in `incast`.** The offer reached senders that were already waiting, and
   released them together. It is now made only to a sender that is not waiting.
4. **Senders without standing credit.** Hysteresis in both directions let the early senders keep the
   whole pool, and one without any needed three round trips for a lost packet: a 64 KiB burst took
   202 ms instead of 90. Shares now aim below their bound, and every backlog gets a 4,800-byte reserve.

The weak case is a burst that the nearest senders take no part in. 256 KiB from the small branches alone,
on top of the peak, dropped 1,406 packets (0.03% of the run). Bursts of 16, 32, 128 and 256 KiB from all
senders, and from a random quarter or tenth of them, dropped none.

## The curve

`standing_credit` against p99 on `peak` and drops on `peak-bursts`, with the other mechanisms on:

| Total | p50 | p99 | Drops | 64 KiB burst |
| --- | --- | --- | --- | --- |
| 0 | 32.7 | 68.1 | 0 | 242 ms |
| 4 MiB | 31.1 | 66.6 | 0 | 245 ms |
| default, about 8 MiB | 27.5 | 63.6 | 0 | 249 ms |
| 16 MiB | 24.7 | 60.9 | 0.058% | 276 ms |
| 32 MiB | 22.4 | 56.9 | 0.36% | 336 ms |
| 64 MiB | 21.1 | 54.0 | 0.95% | 494 ms |
| 256 MiB | 19.6 | 47.6 | 3.5% | 1,091 ms |

So 55 ms takes about 50 MiB, and bursts then drop about 0.7%. The default stays safe.

## Announcing

With `announce` 50 ms ahead, p99 is 46.7 and p50 19.3. The sender asks one round trip before the message is
due, not at once, so that the calendar books the link for when the data really comes.

## Not tried

Detecting a burst by the senders' *send* times, which might gain another millisecond. Duplicating outcome
packets for distant senders: the arithmetic promised 0.04% of messages for 5,000 more packets a second.
