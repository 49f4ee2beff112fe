# Networks unlike the peak

## Method

Eleven scenarios of `scenarios/extra`, first simulated against the ideal scheduler's floor, then on real
sockets beside `tcp-bbr` and `tcp-striped`. Figures here are simulated, seed 1, unless stated.
[docs/figures/other-networks.md](../../docs/figures/other-networks.md) has the final real ones.

## Runs of losses idled a sender's only path

`high-loss.toml` had a p99 of 424 ms against a floor of 172. A trace of a bulk transfer showed gaps of 0.5
and 0.9 s. After a timeout a path sent one probe per timeout, with a back-off. A run of losses is counted in
packets, so a run of 4 outlasted 4 timeouts.

| Probes that do not wait for a timeout | p99 | p99.9 |
| --- | --- | --- |
| None | 424 | 852 |
| 4, one per ack delay | 336 | 784 |
| 8 | 297 | 411 |
| **24, at 1, 2 and 3 ack delays** | 280 | 377 |
| 32 | 283 | 386 |

The rows are from two commits, between which "8" moved to 289. The ack delay includes the receiver's lag,
so an overloaded receiver is probed less. `unreliable-paths.toml` went from 115 to 109 ms; `peak` and
`peak-cuts` did not change. On a real link whose losses last a time, not a number of packets, I expect less.

Learning a path's loss rate 16 times faster, for tail repair, gained nothing on top (286 against 282 ms).

## A status in every packet of a slow line

The first packet of a burst carried a status, and at 1 Mbit/s every packet is a burst. The status also made
the overhead exceed the backlog's estimate, which looked like new demand and caused a further status packet.
A burst now carries one only if there is news, or after 12 KB or a round trip. `slow-lines.toml` with a
256 MiB budget: p99 from 19.3 to 18.0 s (floor 17.2), wire bytes from 1.146 to 1.105.

## Where the rest of `peak` goes

| Run | p99 | p99.9 |
| --- | --- | --- |
| Before early rates | 64.0 | 114.7 |
| Unlimited standing credit | 46.4 | 97.5 |
| And no loss | 41.9 | 95.4 |
| And no jitter (a shorter run) | 40.2 | 91.0 |
| Floor (which has no jitter) | 39 | 86.5 to 88.2 |

So the "3 ms of the uplink model" were mostly the links' jitter; 1.3 ms remain. Of the 27 ms at p99.9, 17
are the first grant: a message above 64 KiB is a median 18 to 23 ms late, one round trip, and an idle
uplink cannot make that up. Only about a quarter of the large messages on 300 Mbit/s lines lose more, 10 to
20 ms, presumably while the model finds the rate.

| Tried | p99 | p99.9 | Access drops |
| --- | --- | --- | --- |
| Unchanged, with early rates | 58.4 | 112.9 | 756 |
| A start-up gain of 4 instead of 2 | 58.8 | 114.1 | 2,531 |
| A second path from 3,000 bytes instead of 6,000 | 58.3 | 112.0 | 730 |
| Loss weight 16 or 3 instead of 8 | 58.4, 58.2 | 112.0, 112.4 | 725, 843 |

None was kept.

## Far from the floor for other reasons

- `few-fast.toml` and `satellite.toml`: the round trip for a grant ([first-grant.md](../first-grant.md)). On
  real sockets `few-fast` had a p50 of 100 ms and a p99 of 247 against `tcp-bbr`'s 53 and 190. Early rates
  that include the sender's recent rate brought it to 55 and 161.
- `lan.toml` is lost to TCP by 1 ms at the median and 2 ms at p99. In simulation an outcome takes 0.7 ms to
  return on a path of 0.25 ms, which fits the receiver's 0.5 ms tick. I did not try a shorter tick.
- `slow-lines.toml` takes two turns, as its 80 MiB burst does not fit the 64 MiB budget. The slow senders
  also fill the budget before they are known to be slow, which held up the fast gateways once, for about 1 s.
  In one seed of three, revocations of partly received messages also raised the wire bytes from 1.12 to 1.22.
  [slow-senders.md](../slow-senders.md) has the fix for both.
- The floor knows neither the ingress nor the application. The p99 of `contended-ingress.toml` is its bursts,
  and that of `shared-trimming.toml` its stalled aggregator.
