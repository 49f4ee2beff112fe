# The link controller

Figures are simulated, one run each, unless stated. "Networks" is the number that fail of the judge's seeds 1 to 200,
which were the tuning set. The sender's side changed during this work, so compare only figures of one row.

## Problem

The link estimate needed `link_rate`, stopped at a 64th of it and fell by a quarter per interval. A 30 Mbit/s link that
was configured as 8 Gbit/s dropped 77%. A route change of 65 ms held the p99 at 7 s. A second estimator did the same job
for the sockets. 64 networks failed, 14 by collapse.

## Design

One law serves delay, loss and socket wait: while the link is congested, the delivery rate is this receiver's share, and
the rate becomes that. No drain factor is needed, because the measured queue is entered into the arrival calendar, whose
later grants then leave a gap of that length. The calendar counts link time, not bytes. In bytes, a queue of 100 ms that
was entered at 8 Gbit/s became minutes once the rate had fallen to 8 Mbit/s.

Nearly all the work went into false alarms. A decrease to the delivery rate is exact when the queue is the link's, and
ruinous when it is not and the load is light.

| False alarm | Effect | Remedy |
| --- | --- | --- |
| A 1 Mbit/s uplink needs 12 ms per packet | A configured 1,000 MB/s fell to 3.3 in one step | Large packets have their own base delay |
| Identical senders queue behind their own packets | The same | Under a light load, only packets whose predecessor had arrived count |
| 10 ms of jitter, `satellite` | 125 MB/s fell to 0.7; p99 7,926 ms | A light load is judged by the target of a link that it would fill: 1,182 ms (1,116 before this work) |
| New senders overflow their uplinks | Rates of a third of the demand, for the whole run | Without a queue the rate falls only to the peak delivery rate; a gap counts as two packets at most |
| A route change | p99 7 s | If the delivery rate nearly halves and the delay does not, it becomes the base: worst second 650 ms |
| The sender's smoothed round trip remembers a spike | Probing ran on rounds of 600 ms for 2 s | It is bounded by its minimum and the latest delay sample. With faster probing after a deep fall, the worst second of a 1 s spike went from 5,878 to 2,571 ms. A bound that outlasted a change of paths raised the p99 of `peak-cuts` from 77 to 83 ms |
| One page fault | See "A mode that never ended" | |

## Probing

Eight unconfigured receivers on 200 Mbit/s with a 20 ms buffer; drops, each change on top of the third row.

| Option | Drops |
| --- | --- |
| The step doubles per round trip; the rate may be twice the delivery rate | 1.38% |
| The step stays at 1% while a quarter of the target is queued | 0.53% |
| The rate may be 1.5 times the delivery rate | 0.46% |
| The step grows 1.5-fold | 0.15% |
| The delay is extrapolated by a third of the spread, not all of it | 0.28% |
| Half the target's scale | 0.28% |
| A decrease to 95% of the delivery rate | 0.69% |

With a 4 ms buffer, learning the delay at which it overflows gives 0.9% instead of 3.4%. In the final version most drops are
those of the first second, and eight seeds drop 0.25 to 0.64%, with shares over seconds 3 to 10 from 0.67 to 1.75 of the mean.

Wrong guesses:

- **A step of 1% whenever the rate exceeds the peak delivery rate.** Headroom and expired credit keep the delivery
  rate below the rate, so the step never grew again. It now applies only where congestion was met.
- **Rounds of at least 128 packets** on slow links: 39 networks instead of 41, but one receiver of eight had 0.35 of a share.
- **Loss of senders that take turns counts without a queue.** 41 networks with and without.
- **Ignoring delay altogether beside a foreign queue.** Eight receivers took each other's start for one, and then dropped 6%
  for good. The base delay is twice the queue instead, and each overflow lowers it. On one seed in
  three they still made that mistake and dropped 2 to 5%, until a queue under half a round trip had to last ten round trips.
- **Capping all conditional credit at a quarter of the buffer.** It stood in for pacing, and raised the median of
  `few-fast` from 54 to 91 ms. Senders now pace at the rate.
- **Senders report no rate until they have measured one.** Their estimate is useful long before it counts as measured: the
  p99 of `peak` rose from 59 to 65 ms.

## A mode that never ended

On real sockets `peak` had a p99 of either 61 or 85 ms for a whole run. One backlog marked the receiver as limited by
its sockets until no grant had waited for a second, which never happens under a steady load, and so its replies stayed 32 ms
apart. A pause of 100 ms with `--io-threads 4 --packet-cost 2500` reproduces it: p99 by second 285, 105, 87. The reply
interval now follows only the packets that wait for a thread, and the first backlog of a second is forgotten when it ends:
229, 61, 62. The former estimators gave 302, 78, 63. One thread at 3 µs per packet carries 387 MB/s, against 385.

Real sockets then showed that the rate still stayed low after a socket overflow, whose gaps appear when the backlog has gone, and
after a stall of the emulator. Loss is now ignored after a backlog, one delay against a configured rate is undone when it ends, and an idle
receiver returns to its peak delivery rate. Near a limit of the threads the step is a constant 6%: the accelerating one first lingered and
then overflowed the socket, and `OverloadTest` passes from 4 to 8%.

## Beside a TCP flow

Real sockets on a loaded machine: `shared-ingress` with a 4 MiB buffer and one CUBIC flow, in Mbit/s. The former estimate, whose
floor was 40% of `link_rate`, gave the gateways 127 and that flow 64.

| Version | Gateways; TCP |
| --- | --- |
| A queue is foreign only while it keeps 80% of its maximum (invalid run) | 8; 185 |
| Half of its maximum, and the base delay follows any lower reading at once | 34; 157 |
| The base delay decays in 20 s | 147; 43 |

The fluid model of `tests/budget` showed the first fault and not the second: it has no measurements with too few senders,
which read as no queue, and no path minima that absorb a standing queue.

## What remains

Of the fresh seeds 100,000 to 100,299, 39 fail and one collapses, against 91 and 15 before this work on both ends.

- Eight receivers still take each other's queue for a foreign one at times: seeds 31 to 33 drop 0.19, 0.48 and 1.96%.
- With fewer than four senders there is no signal, and senders that take turns give a weak one. Most networks that still
  fail drop 1 to 8% in buffers of 16 to 60 KB with a missing or wrong `link_rate`.
- A wrong `link_rate` loses the first round trips of a burst: 13,000 packets in `narrow-link`. A version that
  believed a short queue at light load lost none, and failed `satellite`.
- The target delay evens out shares slowly.
