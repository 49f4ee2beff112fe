# A wait in the sockets that grants do not cause

## Problem

Eight members shared one core. Once handshakes, attaches and polls filled a member's socket, its link estimate fell from 1,000 MB/s to under 0.2 and stayed there, and the interval between polls rose to 4 s.
In a trace, the thread read 200 packets in 250 ms, of which under 20 were data.

The controller answers a wait in two ways: it sets the rate to the delivery rate, and it enters the wait into the arrival calendar, which withholds grants. Both act only on data.
If other packets cause the wait, less data arrives, so the rate falls again. The calendar meanwhile issues no grant at all.

## Design

- **A socket's wait counts only while data is a quarter of its latest 128 packets.** A thread that is behind reads as fast as it can. So the rate can only fall to a measured rate at which data has about a quarter of the thread.
  Below that share the rate is neither lowered nor restored.
- **The delivery rate is averaged over the round trip plus the wait.** A thread that gets a tenth of a core reads in bursts, and a mean over 3 ms saw mostly the gaps. A decrease also shows only after the wait.

A half was not chosen, because each small message causes a status and a poll, so an overload by data alone can have under half of data.

## Options

The fluid model of `tests/budget`, with other packets at 100% of the thread's capacity. Both figures are fractions of that capacity.

| Option | Lowest rate | Data |
| --- | --- | --- |
| Before | 0.0002 | 0.00005 |
| The longer average, and a floor of half the episode's highest delivery rate | 0.39 | 0.03 |
| The share of data, and that floor | 0.26 | 0.18 |
| All three | 0.34 | 0.18 |
| The share of data, and the longer average (chosen) | 0.34 | 0.18 |

A floor for the rate alone leaves the calendar closed. Ignoring the wait altogether had raised the socket drops of a restart from 700 to 62,000.
With the chosen rules, a thread that falls to a tenth of its speed still drops nothing in that model.

A floor of half the *peak* delivery rate did well on real sockets, but for a wrong reason: the bursts of a starved thread put that peak at 10 to 20 times its mean, so the floor nearly switched the controller off.

Real sockets, 400 gateways and eight members on one core, from 12,000 to 48,000 messages/s. These are single runs on a host whose other jobs also used that core, so they rank little.

| Build | Lowest second of the overload | Socket drops |
| --- | --- | --- |
| The chosen rules, with widths that follow the estimate | 10,000 | 2,409 |
| Widths that follow the link's capacity, alone | 28,000 | 269 |
| Both | 35,000 | 0 |

## Past the capacity

Simulated: one receiver, 150 gateways, messages of 2 KiB, and a step from 2,000 messages/s that lasts 8 s. The figures are the confirmed messages per second, from the third second of the step.

| Limit | 1.25 times the capacity | 1.5 times | 2 times |
| --- | --- | --- | --- |
| A link of 100 Mbit/s, about 5,500 | 5,200 to 5,500 | 5,300 to 5,500 | 5,400 |
| 4% of a core, about 7,000 | 7,100 to 7,700 | 7,300 to 7,800 | 7,400 to 8,000 |

Each run returned to its former rate when its backlog had drained. With the CPU as the limit, the first two seconds of the step confirm only 2,100 to 4,500 each, while the rate and the thread's batches grow.

## What remains

If other packets alone take over three quarters of a thread, data now adds to an overflow of the socket, where it used to stop.
