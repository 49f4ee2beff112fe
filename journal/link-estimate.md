# The link estimate

## Problem

`link_rate` is only a ceiling: foreign traffic, a degraded link or other receivers may leave less.
The receiver sees the smallest queue delay over all paths and the gaps in their spending. It must
react to what is common to all of them, and to nothing else.

All figures are simulated, seed 1, one run each.

## Is an estimate worth having?

`scenarios/extra/contended-ingress.toml`: a 2 Gbit/s link with 1.1 Gbit/s left, and two bursts.

| Option | Ingress drops | p99, ms | Bursts, ms |
| --- | --- | --- | --- |
| No estimate | 9.5% | 561 | 743, 857 |
| Chosen: half the buffer's delay; 0.96 of the arrival rate; at most 25% down per interval | 0.45% | 538 | 840, 859 |
| A quarter of the buffer's delay | 0.26% | 544 | 882, 887 |
| At most 50% down per interval | 0.37% | 537 | 853, 867 |
| 0.9 of the arrival rate | 0.41% | 622 | 909, 976 |

It buys drops and wire bytes (1.21 against 1.09 times the payload), not time. The two options with
fewer drops were not chosen because they also react harder to what is not congestion: the pacer itself
fills up to 30% of the buffer. I did not measure that cost.

Tried and removed: growing only 5% per second while arrivals are below 75% of the estimate, so that a
burst meets a remembered limit. Drops went from 0.47% to 0.45%. Tripling the acceleration of the
increase was kept: the bursts took 796 and 829 ms instead of 863 and 857, with no more drops.

## Reordering looked like loss

On `unreliable-paths.toml` without its events the p99 was 6.8 s against a floor of 50 ms. I blamed the
uplink model, and rewrote that first; the p99 stayed above 5 s. `simulate --trace` then showed the link
estimate at a twentieth of an idle link. A reordered packet leaves a gap in its path's spending, gaps
counted as loss, and the baseline adapted by only 1/256 per interval.

Late arrivals are now subtracted, and the remaining loss goes through the sender's `LossClassifier`:
after a back-off the estimator waits 100 ms, and the loss that is still there is random. Both changes
together gave a p99 of 87 ms; I did not measure them apart.

## A stalled receiver looked like a slow link

On a loaded machine a receiver stalls, its sockets overflow, and the estimate then held the rate down
while the ingress queue was empty. Reproduced with pauses of 30, 30 and 50 ms in `peak.toml`:

| Option | p99, ms | p99.9, ms |
| --- | --- | --- |
| On loss, fall towards the last interval's arrival rate | 612 | 1,089 |
| The same with a faster increase | 391 | 828 |
| The same with a milder back-off of the uplinks | 668 | 1,124 |
| Chosen: fall only to the highest arrival rate of the lossy round | 123 | 246 |
| No estimate | 123 | 247 |

The backlog after a stall arrives at the full rate, which clears the link of suspicion. A policer
without a buffer never lets that rate through, so it is still found. The last two rows also include
two changes at the sender: one overflow no longer shrinks its bursts, and it reports a rate while all
its paths have timed out.

Delay without loss lowers the estimate only to 40% of the link; [tcp-fairness.md](tcp-fairness.md) says why.

## Known limits

It takes samples from at least 16 changes of sender in an interval. With one or two senders the
estimate stays at the ceiling, and their uplink models find the limit instead.
