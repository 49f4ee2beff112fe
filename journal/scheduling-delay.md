# Scheduling delay is no overload

## Problem

With 600 gateways and eight members on six CPUs and no fault, the worst-second p99 was 520 to 3,320 ms, although a member used 0.17 cores.
The receiver measured a socket's backlog and its sends on the wall clock. A thread that was preempted during either looked overloaded, so
`ReplyPacer` spaced the replies by up to 500 ms and `LinkController` cut the rate to the load. Both raise the latency, and neither gives the thread a CPU sooner.

## Design

The thread reports its own CPU time after each round.

- A datagram's wait counts only up to the CPU time spent since the backlog began. A thread that gets a third of a core and needs more still has a lasting
  backlog, so it is still detected, and its rate still falls.
- Replies are spaced if the threads use 30% of a core each while they are behind their sockets, or for sending. The former rule counted 30% of the *packets*,
  which the backlog of a single stall exceeds. Below 30% of a core in all, the interval halves every 100 ms.
- Loss is ignored for 100 ms after a pause that can have overflowed the socket, or that lasted 50 ms. After a stop of the whole host for 300 ms on real
  sockets, the packets that left at once overflowed the link's buffer, and the rate stayed near the load for 400 ms.

A plain condition on the thread's utilization was not built: it would switch the rate control off for a thread that is starved, and whose socket overflows.

## Results

Simulated, one run each: a quarter of `peak` (150 gateways, 2 Gbit/s) on one I/O thread. Latencies are p50 / p99 in ms.

| Case | Before | After |
| --- | --- | --- |
| 6,000 messages/s at 2.5 µs per packet; the process is stopped for 5 of every 8.3 ms, and for 40 of every 250 ms | 64 / 160 | 40 / 115 |
| A real overload, 9 µs per packet: MB/s | 135 | 131 |
| The receiver and all gateways are stopped for 300 ms: worst-second p99 | 953 | 958 |

So the order of the grants, and not a false overload, sets the cost of a single stall in the simulator.

Three alternating pairs on real sockets, at a load average of 70 on 32 cores and with a low priority, had a p99 of 7 to 13 s for both builds. The emulator was
starved too, so they rank nothing.

## Catching up

The CPU time of a backlog kept growing while the thread caught up, until it met the falling wait. A thread that needed 31% of a core, and had got 17% for 36 ms, so reported a wait of 10 ms just when it had a whole core again.
`OverloadTest.SchedulingDelayIsNoOverload` stayed below the link controller's threshold by only 11%, and any change in the timing of packets could cross it. [Completion credit](completion-credit.md) did, with the same CPU time and as many packets.

The time by which the wait has fallen from its peak is now subtracted. A thread whose load is under half of its capacity then reports nothing while it catches up, and one at 95% reports nearly all of its wait.
In that test, the highest delay that the controller sees fell from 6.6 to 2.1 ms without completion credit, and from 6.7 to 2.6 ms with it. Subtracting each round's decrease instead was not built, because noise between sockets would hide a real overload.

The subtraction is limited to 100 ms. Without a limit, a pause of 3 s hid the overload after it for 3 s, because the wait falls by the pause's length even if the socket stays full.
With 60 simulated senders and a socket of 512 KiB, the limit lowered the socket's drops from 69,597 and 53,317 to 10,971 and 4,559 (two seeds), and p99 from 5.0 and 4.8 s to 3.4 and 3.6 s.
Restarting the CPU time whenever the decrease exceeds it gave 6,908 drops on the first seed. It was not kept, because two full sockets with different waits would restart it without end.
