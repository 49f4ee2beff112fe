# Sharing a bottleneck with TCP

## Problem

With the competing window of [uplink-model.md](uplink-model.md), CUBIC got 2 to 3% behind a buffer of a
tenth of a round trip, and pullwire 12% beside BBR. Real runs were too slow and too noisy to design
with, so I first wrote small models of CUBIC and BBR (`tests/rate_control/tcp_models.hpp`) and gave the
unit tests' sender the receiver's ack delay. The models showed the same pattern as the kernel, and later
predicted its shares to about 10 points, except beside BBR in a 5 ms buffer.

They also showed what nobody had measured: four to ten pullwire senders in one bottleneck lost 15 to 35%
of their packets for good, and a lone sender in a shallow buffer up to 15%.

## Result, in the models

200 random paths: 5 to 200 ms, 3 to 200 Mbit/s, buffers of 0.1 to 8 round trips, a third with jitter,
either flow first. A path counts as unfair if one side gets under a quarter.

| Pair | Unfair paths, before | After | First flow's share after: 5th percentile, median, 95th |
| --- | --- | --- | --- |
| pullwire, CUBIC | 120 | 4 | 34, 43, 65% |
| pullwire, BBR | 92 | 51 | 7, 38, 54% |
| pullwire, pullwire | 41 | 0 | 42, 50, 59% |
| CUBIC, CUBIC | | 20 | 27, 50, 79% |
| CUBIC, BBR | | 125 | 3, 11, 53% |

A lone sender now loses at most 1.8% of its packets, against 14.6%. It pays for that behind shallow
buffers: it uses at least 89% of the link (median 99.1%), against 98% (99.9%).
[docs/figures/other-networks.md](../docs/figures/other-networks.md) has the kernel's figures.

## Design

**Measure the share.** A pause of length d drains a FIFO queue by d times the sender's share of its
traffic. That needs neither the link's capacity nor the true minimum delay, and a pause no longer than
the queue does not idle the link. It replaced the test that emptied the whole flight and could only
answer yes or no. It also tells a longer route (share 0, no loss) from a queue: the old model answered a
rise from 20 to 80 ms by filling a 100 ms buffer for 10 s, the new one loses up to 20% of the rate instead.

**Be CUBIC when it matters.** CUBIC needs seconds between overflows, so one lost packet has to count.
After 2 s of being limited by the uplink, a loss at a full queue makes the window an upper bound, on
CUBIC's curve. A loss is not an overflow if the queue has been much longer before, or if loss continues
after the back-off without a queue.

**Tolerate loss only while small.** Version 1 of BBR ignores loss. It sends at 1 - 0.8x of the link
beside a flow of share x, so the loss is about 0.2x. Below a share of 38% the window tolerates
3.5% + 0.4x. The slope keeps many pullwire senders, each of which looks like a minority, near 10% of loss.

## Steps, each measured on the one before

Shares are pullwire's, in the models, at 50 Mbit/s; the path is round trip / buffer in ms.

| Step | Effect |
| --- | --- |
| Share estimate and a lower bound only; the delay target shrinks on loss | No gain: 96% beside CUBIC at 50/5, and 21% of loss alone at 20/5. See below. |
| The window is also an upper bound after an overflow | 58% beside CUBIC at 50/5; no loss alone. But 18 to 23% of loss beside BBR and among four senders. |
| Loss counts as random only if there is no queue | That loss falls to 6 to 9%. |
| Pace at the window's rate, with CUBIC's curve | In the same step; a lone sender at 50/5 uses 94% instead of 85%. |
| Bulk after 2 s, not after 8 rounds | `bufferbloat.toml` p99 back from 422 to 368 ms. Messages of 2 MiB had paid for a back-off at each first random loss. |
| Remember the longest queue, and do not shrink the window for random loss | `changing-rates.toml` p99 from 2,101 to 1,185 ms. |
| A full queue after a back-off lowers the share estimate | With the previous step, kernel BBR at 50/5: from 4% to 18 to 30%. Pauses are too noisy in a 5 ms queue. |
| One packet with an ack of its own after each emptying | The minimum delay had crept up by a burst every 10 s: the queue at 40 ms stays at 13 ms instead of growing to 22. |
| A packet's transmission time is no queue | 4 MiB at 1 Mbit/s: 50 s to 40 s. The minimum is that of a small probe, so each full packet looked like another flow's queue. |
| Loss above 20% is overflow even without a queue | Ten senders at 20/10: 35% of loss to 13%. A buffer that stays full becomes the minimum delay. |

## What failed

- **Staying delay-based and shrinking the target.** It cannot work with a minimum that is relearnt every
  10 s. Beside a flow that keeps a queue, the minimum creeps up to the full buffer; the model then sees no
  queue, and `LossClassifier` learns the overflow as random loss.
- **A fixed share of the capacity**, which I did not build. Acks carry one arrival time per sixth of a
  round trip, so there are no packet trains to measure the capacity with. Three senders at 40% each would
  also overload the link.
- **Wrong guess: my pauses inflate BBR's rate filter**, and so cause the starvation on slow lines. Pausing
  ten times less often, and never emptying, changed the unfair paths from 45 to 44 and made four senders
  much less equal.
- **Tolerating more loss beside BBR.** 9% or 13% as the base left 44 and 43 unfair paths. 30% left 12, but
  ten senders then lose 32%. Not worth it.
- **Learning the random loss in rounds that are not limited.** No gain on `changing-rates.toml` in three of
  four seeds. Removed.
- **Adding a packet's transmission time to the sampler's saturation test**, again. One 600 ms transfer gained
  17%, and the loss of ten senders rose from 13 to 17%.

## The ingress

On a shared ingress the link estimate decides, not the uplink models. One CUBIC flow in a 4 MiB buffer at
200 Mbit/s took 75% from 41 senders, because the estimate yielded to delay without bound. Delay alone now
lowers it no further than 40% of `link_rate`, and the split is about even. Without an exception for recent
heavy loss, a link degraded to 20% dropped 5.0% of its packets instead of 1.3%; with it, 1.3%.

I did not try to leave a single TCP flow a quarter of the ingress. 41 CUBIC connections leave it 8%.

## The unit tests' bounds

Two bounds had been loosened before their first commit, so their first values are not on record. All are
now tighter, with delayed acks, which the earlier harness lacked.

| Bound | Was | Is | Measured |
| --- | --- | --- | --- |
| Loss with a 2 ms buffer on an 80 ms path | 7% | 0.5% | under 0.01%; the old model has 4.2% |
| Rate there | 70% | 85% | 90% |
| Queue at 1 Mbit/s | 50 ms | 40 ms | 39.1 ms; the old model has 44.3 |
| Queue at 20 to 1,000 Mbit/s | 20 ms | 15 ms | 13.4 ms; the old model has 19.3 |
| Rate with random loss | 85% | 90% | 94% or more |
| Queue after the rate falls | 30 ms | 20 ms | 13 ms |

The common bound cannot hold at 1 Mbit/s. A packet takes 12 ms there, the figure includes its own
transmission, and one packet waiting behind another makes 24 ms.

## Known limits

- Beside BBR on lines under about 20 Mbit/s with a buffer of one round trip or less, pullwire gets 8 to 25%.
  That is from the models and from one series of invalid kernel runs of an earlier version, where it was
  mostly two to three times CUBIC's share. In the models its own packets then see 20 to 30% of loss. The final
  kernel runs at 8 Mbit/s gave 24 to 49%; I did not find out why they are better.
- A buffer under about 2 ms shows no measurable queue, so the old behaviour remains: full rate, 1 to 2% of loss.
- Ten senders in a deep buffer fill it, as TCP would, and the slowest gets a tenth to a half of its share.
- When the round trip keeps changing, a bulk sender uses 93 to 98% of the link, against 96 to 99% before.
  The p99 of `changing-rates.toml` is 3 to 11% higher in four seeds.
