# One controller per uplink

## Problem

The uplink had a delay model, a competing window, two loss detectors and a queue scale. Its estimate
could stay at 0.1 MB/s on loopback, collapsed at a route change, and offered a policer twice its rate.
Figures are simulated unless marked.

## BBRv3 lost

Commit f226732 has BBRv3, written from the IETF draft, behind the same interface, with the model's initial
window and rate and without the draft's undo of spurious losses. Commit bbb515d removed it.

| p99 in ms, seed 1 | Model | BBRv3 |
| --- | --- | --- |
| `peak`, 6 s (p99.9; access drops) | 59.4 (119; 774) | 65.7 (160; 12,365) |
| `bufferbloat` | 366 | 592 |
| `satellite` | 1,096 | 1,191 |
| `unreliable-paths` | 103 | 122 |
| `high-loss` | 277 | 15,447 |
| `changing-rates` | 1,087 | 1,459 |
| `shared-uplink` | 286 | 1,689 |
| `lossy-path` | 619 | **312** |

In the unit tests it got 7 of 40 Mbit/s at 2% of random loss, and 4 to 15% of a link beside CUBIC or BBRv1
in four cases. A gateway is nearly always application-limited, so BBR never leaves its start-up, and
it reads a radio link's loss as congestion. I did not tune it.

## Root causes

- **The stuck estimate.** When a packet takes longer than the round trip, every ack empties the modelled
  queue, so no run is ever long enough for a sample. The rate now grows by the gain in each limited
  round whose expected queue did not form. That replaced a rule for rates under 100 KB/s.
- **The route change.** A run starts from the base delay, so 90 ms more read as 3.8 Mbit/s. Only a packet with
  nothing ahead of it can tell. When the rate has halved, packets go one at a time until such a packet
  is acked, and its delay becomes the base and restores the rate. My first version sent one such packet and
  paused for the ack delay of the *old* round trip, so that packet never had an ack of its own.
- **The policer.** Its bucket passes short runs at any rate, and each doubled the estimate. A sample may now
  raise it only by the gain, which heavy loss sets below 1. On a short path the window's minimum of four
  packets was itself above the policer's rate.
- **The guess of 100 Mbit/s on a 3 Mbit/s line** with a buffer of three packets. Each burst loses the
  same tail at any pacing rate, so backing off by the loss left the rate at 75 Mbit/s for good. The delay of
  a short run now bounds a guess once there is heavy loss: one random network went from a p99 of 6,515 ms to 211.

## One loss classifier

I tuned on random paths in the unit tests' harness: 5 to 200 ms, 3 to 100 Mbit/s, buffers of 0.1 to 8 round
trips. A pair is unfair if one side gets under a quarter. The rows have the same 100 paths.

| | Unfair beside CUBIC | Beside BBR | Loss of ten senders | Use of a lossy link | Loss at a policer, mean and p95 |
| --- | --- | --- | --- | --- | --- |
| Release 0.1.0 | 18 | 40 | 12.5% | 96.9% | 10.5%, 36% |
| One baseline for both verdicts, best of about 40 variants | 15 | 44 | 19.9% | 94.7% | 5.3%, 26% |
| Two baselines | 14 | 36 | 12.3% | 94.9% | 9.2%, 37% |
| Final | 16 | 43 | 11.3% | 95.9% | 4.9%, 18% |

Counts move by about 4 with any small change. On 160 other paths a version just before the final one had 26 and 43 unfair
pairs, as had the release.

**One baseline does not work.** Loss that other flows cause outlasts a back-off, so it must stop being
heavy; but if it also counts as random, ten senders tolerate 20 to 35% together. Every variant traded the ten
against the share beside BBR. I blamed the new base delay and the growth rule first; switching them off changed nothing.

Removing one constant at a time from the competing window: the cap on relative growth and the minimum number of bulk rounds
changed nothing and are gone. Without the deficit gain 50 of 80 pairs with BBR were unfair instead of 34; without the
excess gain, the unshared fraction, the convergence factor or the minority back-off a unit test failed. Lowering
the share estimator's minimum signal passed all of that, and then cost a lone sender a third of a shallow link.
That is why the constants were not halved: most of them buy the shares beside TCP.

## Known limits

- A 20 Mbit/s policer loses up to 8% at round trips of 5 ms and more, and 13 to 27% at 0.2 ms. On a kernel link
  (veth and nft, no delay) about a fifth was dropped, against half before.
- A lone sender at 80% of a 50 Mbit/s link with a 5 ms buffer had a p99 of 412 to 2,529 ms in six seeds, against 329
  to 1,991 before. It enters CUBIC's sawtooth, whose mean is barely above that load.
- A bulk sender uses about 1% less of a link with random loss.
