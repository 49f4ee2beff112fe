# A receiver that is short of CPU

Every figure is one run. "Quiet" is an idle 32-vCPU EPYC machine. "Shared" is one with other work
on it, where one build gave 224 and 409 MB/s in consecutive runs; it shows mechanisms and ranks nothing.

## Problem

`peak.toml` with `--io-threads 1` offers 730 MB/s to a thread that can read about 550. On the shared
machine pullwire confirmed 47 to 121 MB/s and dropped 24 to 32% at its socket, while TCP with one thread
confirmed 490. The profile was flat. The thread read 100,000 to 140,000 packets/s and sent 30,000 to
60,000, because every gap, poll and request was answered at once.

The simulator had no CPU, so I gave it one: `--packet-cost`, with a send costing three reads, and a socket
buffer that keeps what was not read. At 3 µs it gave 64 MB/s of a possible 467, close to the real run.
Its trace showed half of all granted credit lost, and the link estimate wandering between 130 and 300 MB/s.
That estimate reacts to loss once in 200 ms, and takes steady loss for random loss.

## Design

`DrainEstimator` has two outputs, because credit governs only part of a thread's work.

- **The rate.** While a socket is backlogged, what its thread reads is the capacity. The pacer gets the
  smaller of that and the link estimate, less what drains the backlog in 100 ms.
- **The reply interval.** While the overload lasts, a session's control packets are spaced out until
  there is one per 32 packets read, and grants grow to match. Senders are told the interval, which
  stretches their timeouts, polls and requests. A grant to a blocked sender never waits, since the
  calendar depends on its time.

| Simulated, one thread | Before | The rate alone | Both |
| --- | --- | --- | --- |
| `peak.toml`, 3 µs per packet: MB/s | 64 | 281 | 402; finally 411 |
| Socket drops | 54% | 0.55% | 0.44% |
| Control packets per message | 15.3 | 2.9 | 0.7 |
| 400,000 messages/s of 2 KiB offered, MTU 9000, 4 µs: messages/s | 34,000 | | 382,000 to 412,000 |
| 10,000 gateways, two threads, 3 µs: MB/s | 111 | | 611 |

At peak nearly all remaining drops are in the first 100 ms. The small messages still drop 2 to 8%, as
their socket holds only 2 ms. `tests/sim/overload_test.cpp` is a small version of the first row.

| Real sockets, quiet, one thread | Before | After | tcp-bbr |
| --- | --- | --- | --- |
| `peak.toml`, MB/s | 129 | 526 | 704 |
| Socket drops | 30% | 0.38% | 0 |
| `direct/small-messages.toml`, messages/s | 52,000 | 99,000 | 135,000 |

TCP stays ahead because its protocol runs in softirq, on other CPUs than its one thread.

## What went wrong on the way

| Attempt | What happened | Fix |
| --- | --- | --- |
| A backlog is a packet that waited 1 ms | With 10,000 idle senders the capacity fell to 2% of the link. A preempted thread reads few, old packets. | Count only the wait since the previous read, which had left the packet there. |
| The capacity is the total read by all threads | A short backlog of one thread set it to the offered load, which then fell with it. 15,000 messages/s from 10,000 senders fell to 3,000. | Divide that thread's rate by its usual share. Count control packets at half a data packet's bytes. Not measured apart. |
| State the socket wait as it is | After a pause of 1 s, senders heard "1 s" and then waited 2 s for a lost probe. 99% had a confirmation after 2,019 ms instead of 325. | The wait counts from the start of the backlog: 257 ms. |
| Lower the capacity in a backlog's first 10 ms | One page fault lowered it to 72%, and the second `incast` burst took 836 ms instead of 785. | It falls from the second interval on. |
| The reply interval falls as fast as it rises | The overload returned each time: 7.9% drops with small messages. | It falls with a time constant of 1 s: 4.0%. |

## The output pacing was a second limit

A thread that spent a third of its time sending used to pause its output for up to 20 ms
([receiver-threads.md](receiver-threads.md)). With 10,000 senders the pause stayed at its maximum, no
socket was backlogged, and the run still stopped at 466 MB/s. The pause also stopped the pacer. On a
path of 0.1 ms it cannot reserve ahead, so each round granted only its queue allowance of 0.8 MB.

The time spent sending now raises the reply interval, up to 20 ms, and the pause is gone. That run went
from 27,300 to the full 40,000 messages/s. 400,000 small messages/s on four threads, for which the pause
was made, still pass: 9.8 µs per message as before, but a p99 of 28 ms instead of 16 to 20.

## Known limits

- The rate is one for all threads, so the slowest thread sets it.
- The capacity is forgotten within a second of calm. A burst into a weak receiver overflows its sockets once.
- A thread that is stopped for longer than its socket holds, as by a CPU quota, drops packets at any rate.
  I did not measure such a quota.
