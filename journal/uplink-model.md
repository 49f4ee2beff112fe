# The uplink model

## Problem

Grants protect the receiver's link but not a branch's uplink, whose rate the sender is never told. The
first model paced at 1.15 times its estimate under a window of two round trips. It looked fine on
`peak.toml`, where most messages fit one burst. Single transfers showed otherwise: up to 80% of the
packets offered were dropped at the sender's own access link, and a CUBIC flow beside it got 1 Mbit/s
of 50.

## Bulk transfers on one path, simulated

One gateway sends a burst of 256 KiB messages. Each cell is the time to the last confirmation in ms
and the packets dropped at the access link. One run each, seed 1. The protocol's other parts changed
between the two columns; the floor ignores loss and repair.

| Path (round trip, rate, buffer) | Data | Floor | First model | Final model |
| --- | --- | --- | --- | --- |
| 60 ms, 1 Mbit/s, 200 ms | 2 MiB | 17,536 | 19,034 / 792 | 19,019 / 71 |
| 600 ms, 2 Mbit/s, 16 ms | 2 MiB | 9,338 | 16,563 / 2,976 | 14,122 / 397 |
| 600 ms, 20 Mbit/s, 300 ms | 25 MiB | 11,413 | 14,359 / 6,711 | 12,933 / 0 |
| 50 ms, 40 Mbit/s, 5% loss in runs of 4 | 25 MiB | 5,457 | **6,489** / 5,007 | 6,967 / 145 |
| 20 ms, 100 Mbit/s, 20% reordered | 50 MiB | 4,345 | **4,654** / 13,898 | 4,684 / 0 |
| 20 ms, 5 Gbit/s | 500 MiB | 885 | 996 / 0 | 986 / 0 |
| 60 ms, 30 Mbit/s, 1 s; 3 Mbit/s for 2 s | 25 MiB | | 11,319 / 334 | 9,859 / 0 |
| 80 ms, 300 Mbit/s, 1 ms | 100 MiB | 2,964 | 24,149 / 68,744 | 4,176 / 2,348 |
| 100 Mbit/s; 20 ms becomes 80 ms | 75 MiB | 6,508 | **6,991** / 13,921 | 7,760 / 190 |

The first model wins three rows by overflowing the buffer, which is what starved TCP.

## Design

1. **A corrected queue.** The model predicts when the bottleneck drains. Each ack replaces the
   prediction for its packet by the measured delay, and the bytes sent since are added on top. The
   sender sends while that queue is below an eighth of a round trip plus one burst. On a faster link
   the corrections make room for more, so no separate probing cycle is needed.
2. **Bounds instead of samples.** A run that is short against the jitter gives a lower and an upper
   bound. The upper bound may lower only the initial guess of 100 Mbit/s.
3. **Exact loss accounting.** A sample counts the share of packet numbers that were acked. Counting
   declared losses lagged, and took a buffer's overflow for a higher rate.
4. **`LossClassifier`.** The loss just after a back-off is the random baseline. Only loss well above it
   lowers the rate, and only a recurrence shrinks the bursts (`QueueScale`).
5. **`CompetingWindow`**, since replaced ([tcp-fairness.md](tcp-fairness.md)). Every 2 to 4 s, and when the rate falls, the sender lets its queue empty. A
   delay that remains is another flow's, and a loss-based window then becomes a lower bound.

Each part switched off by itself, in an intermediate version (ms / drops):

| Without | Path | With | Without |
| --- | --- | --- | --- |
| The correction | 5 Gbit/s | 982 / 0 | 1,355 / 0 |
| | 1 ms buffer | 4,336 / 2,949 | 7,126 / 1,702 |
| | rate falls | 9,780 / 0 | 10,512 / 58 |
| The back-off on overflow | 1 ms buffer | 4,336 / 2,949 | 28,178 / 443,809 |
| | 600 ms, 16 ms buffer | 14,652 / 400 | 29,185 / 10,776 |
| The upper bound | 600 ms, 20 Mbit/s | 12,846 / 0 | 13,012 / 62 |
| Emptying and competing | round trip rises | 7,373 / 6,431 | 8,561 / 17,033 |
| Acceleration after 1.4 times the last limit | 1 ms buffer | 4,336 / 2,949 | 4,692 / 1,634 |

A target of a quarter of a round trip, or a gain of 1.35, changed `bufferbloat.toml` by under 1% and
made the p99 of `unreliable-paths.toml` 1% and 6% worse. Allowing half a round trip of queue while
accelerating, instead of a whole one, cut the access drops of `peak.toml` from 2,092 to 714 at equal
p99.

## Scenarios, simulated

The first model against the first version of this one, on the same code otherwise:

| | First model | This model |
| --- | --- | --- |
| `peak`, 7 s, seeds 1 and 2: p99 | 61.7, 64.1 | 61.3, 63.4 |
| p99.9 | 123, 131 | 116, 117 |
| access drops | 3,100, 3,584 | 714, 681 |
| `bufferbloat`: p99, p99.9 | 483, 1,275 | 370, 793 |
| `satellite`: p99, p99.9 | 1,352, 1,829 | 1,316, 1,841 |

## Scenarios, real sockets

p99 in ms for `scenarios/extra`, one run each and no violation. The three transports ran at once, on
10 CPUs each of a busy machine. An asterisk marks a run that was invalid because the emulator or the
load generator was late; those are indications only.

| Scenario | Floor | pullwire | `tcp-striped` | `tcp-bbr` |
| --- | --- | --- | --- | --- |
| `bufferbloat` | 321 | 370 | 447 | 2,051 |
| `unreliable-paths` | 54 | 115 | 287 | 8,731* |
| `satellite` | 679 | 1,496* | 1,721* | 2,370* |
| `slow-lines`, 256 MiB budget | 17,220 | 19,122* | 17,453 | 17,454 |
| `contended-ingress` (ingress drops) | 32 | 731 (0.9%) | 1,179* (11%) | 437* (4.5%) |
| `shared-trimming` (ingress drops) | 177 | 2,532* (0.07%) | 2,518* (4.6%) | 2,516* (3.4%) |

TCP wins on the 1 Mbit/s lines by about pullwire's extra wire bytes, and it has the lower median on
all but `unreliable-paths`, most clearly on `satellite` (102 ms against 169). The p99 of
`shared-trimming` is its stalled aggregator. With its own 64 MiB budget, the 80 MiB burst of
`slow-lines` takes 38 s instead of 19 in simulation, as admission cannot hold it at once.

`peak.toml` for 8 s on an idle machine, `baseline` against commit 38e39c0, alternately. Much more than
this model changed between them. All five finished runs were valid.

| | p99 | p99.9 | Access drops | Ingress drops |
| --- | --- | --- | --- | --- |
| `baseline` | 92.5, 84.1 | 215, 139 | 4,504, 3,467 | 35, 0 |
| 38e39c0 | 68.2, 66.4, 68.4 | 118, 117, 123 | 677, 934, 1,223 | 4,515, 0, 0 |

With 200 other runnable threads on the machine, two invalid runs lost 5% and 10% of their packets at
the receiver's sockets and had a p99 of seconds. I did not find out whether a lower estimate helps there.

## Beside a TCP flow, real sockets

`pullwire-lab run --competing-flow 0`, one gateway with more load than its path carries, 12 s after a
warm-up of 4 s. Goodput in Mbit/s, pullwire / TCP. The first model has one run, the final one three.

| Round trip, rate, buffer | TCP | First model | Final model |
| --- | --- | --- | --- |
| 20 ms, 50, 20 ms | CUBIC | 42 / 0 | 12 / 35, 12 / 36, 21 / 26 |
| 20 ms, 50, 100 ms | CUBIC | 41 / 1 | 17 / 30, 20 / 28, 24 / 23 |
| 60 ms, 20, 500 ms | CUBIC | 13 / 5 | 6 / 13, 7 / 12, 5 / 14 |
| 80 ms, 100, 80 ms | CUBIC | 84 / 1 | 29 / 67, 37 / 56, 28 / 68 |
| 50 ms, 100, 5 ms | CUBIC | 72 / 1 | **88 / 2, 87 / 3, 88 / 2** |
| 20 ms, 50, 20 ms | BBR | 14 / 32 | **5 / 43, 6 / 41, 7 / 41** |
| 20 ms, 50, 100 ms | BBR | 12 / 35 | 28 / 18, 33 / 14, 29 / 18 |
| 60 ms, 20, 500 ms | BBR | 15 / 4 | 14 / 4, **16 / 2**, 13 / 5 |

The bold cells were not solved by that version; [tcp-fairness.md](tcp-fairness.md) continues.
 A buffer of a tenth of the round trip gives no delay signal, and a
sender that tolerates 2% of random loss outlasts CUBIC there; lowering the rate by 15% or 30% on
recurring overflow gave CUBIC 4 and 1 Mbit/s. BBR causes loss in every round trip on a buffer of one
round trip, and the competing window yields to it.

## What failed

- **Detecting competition by a long queue.** CUBIC held the queue just under the threshold, and the
  rate decayed from 15 to 2 Mbit/s unnoticed. Emptying the queue measures the foreign part directly.
- **Trusting the model to say when the queue is empty.** After the first window overshot a 1 Mbit/s
  link with a 2 s buffer, the sender competed with its own queue and lost 84% of its packets. The
  confirming test now waits for every ack. A unit test found this; no scenario had.
- **Anchors that stored a queue delay.** When the windowed minimum stepped up, the next run seemed to
  arrive in no time, and the estimate ran to 360 times the link. Anchors now store the raw delay.
- **Scaling the noise margin by the smoothed round trip.** A foreign queue widened the margin that was
  meant to reveal it, and the share of a deep buffer was 7 of 48 Mbit/s.
- **Letting the loss baseline drift up in calm rounds.** It learned the sender's own overflow. Even
  without the drift, a 2 ms buffer on an 80 ms path still loses about 5%.
- **Subtracting a packet's transmission time from the saturation test**, against a rate that spirals
  down on paths whose round trip is shorter than a packet. It changed no bulk transfer, did not fix
  every failing fault seed, and lengthened the queue at 1 Mbit/s. Reverted.
- Wrong guess: a p99.9 of 357 ms against 155 on a scaled-down `peak` looked like the new model reading
  the ingress queue as its own. It went away with the fix of another bug: a sender whose paths had all
  timed out reported a rate of 0, and then got no grant for 600 ms.

## Known limits

Below 100 KB/s a sender's runs may be too short to give a sample, and random fault schedules found
rates that never recovered. Such a rate now grows by 5% in each limited round without a queue.

All receivers feed one estimate per uplink. A receiver that reports false delays cannot block the
uplink for longer than a round trip at a time, but it can lower the estimate for the others.
