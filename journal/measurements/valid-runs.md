# Making bursts and crashes valid runs

## Problem

A run is valid if the emulator's p99 lateness is at most 1 ms and the load generator's at most 5 ms.
Every `incast` run was invalid (generator about 100 ms late), and so was every `crashes` run (emulator
up to 285 ms late) and the soak. The rule was not to change.

"Shared" below is 26 CPUs of a VM whose host took up to 16 s of CPU time from a run; "quiet" is an
otherwise idle 32-vCPU VM. One run each unless stated.

## Bursts

600 processes share 7 to 18 CPUs and are all due at the same instant. The lateness of the last is the
sum of everything that the others do first.

| Step | CPUs for gateways | p99 generator lateness, ms |
| --- | --- | --- |
| Before | 7, shared | 302 |
| The four changes below, measured together | 7, shared | 13.6; 1.3 dilated 5 times |
| The same with a smaller emulator | 11 and 15, shared | 8.1 and 7.1 |
| Symbols bound at start-up, the histogram's pages touched, one thread per shard | 17, quiet | 5.5, 4.95, 4.7 |
| The same with one more CPU | 18, quiet | 4.6, 4.3, 4.5 |

1. The generator is `SCHED_FIFO` from its last wait before a burst until it has submitted. Otherwise
   the first gateways encrypt and shake hands while the last still wait to call `send`.
2. `try_send` right after `connect` computed the ClientHello on the caller's thread, although `connect`
   itself left it to the I/O thread. That was a flaw in the library; `try_send` now takes 19 µs there.
3. The TCP peers opened their connections before the first submission. They now do so after it.
4. Each gateway generated its next 1 MiB payload right after submitting one: 600 times 256 page faults
   in the first milliseconds of the burst. A payload is now generated at most 1 s ahead.

What remains is flat: about 65 µs in `try_send`, which transmits, and 60 µs for a wake-up with cold
caches; reprogramming the timer is 16% and the change of priority 10%. At 140 µs a gateway, 5 ms needs
17 CPUs. So undilated `incast` is valid on 32 CPUs with little margin, never on 26, and not with a TCP
peer, whose emulator is larger. The 18-CPU row was measured with an emulator layout that was dropped
(next section); the final plan gives the gateways the same 18.

Rejected without building: a generator thread that only timestamps and queues. It would be punctual by
construction while the transport got the load just as late, so the check could no longer fail. Also
rejected: lending the aggregator's CPUs for the instant, which distorts what no validity check sees.

## The emulator's CPUs

On 26 CPUs the emulator took 13 and the gateways got 7, which `peak` saturates (175 µs a message):
generator lateness was 29 and 453 ms. pullwire's return traffic needs about one core, not six.

| Layout for pullwire | CPUs | Result |
| --- | --- | --- |
| 4 up threads, 2 down | 7 | Shared: up lateness 0.25, 40 and 386 ms at `peak`. Too few. |
| 5 up, 2 down | 8 | Quiet: `peak` valid 3 of 3, but down lateness was 29 to 40 ms in `crashes` and up to 18 ms in `incast`. |
| 7 or 8 threads that each serve both directions of a shard (chosen) | 8 or 9 | Quiet: at most 0.13 ms in each direction, in 3 `crashes`, 3 `incast` and 1 soak run. |

The return traffic comes in storms, and a write that wakes a halted vCPU costs up to 30 µs. Pooling the
directions lets a storm use the capacity that the up direction has spare.

Wrong guess: four shared `peak` runs collapsed with the smaller emulator, and I suspected that the
aggregator's CPUs now straddled two cache domains. A ping-pong test showed about 245 ns between nearly
all pairs of vCPUs, and other pairs at 55 ns each time: they float over the host. The receiver was short
of CPU and dropped at its sockets; on the quiet machine the same plan had p99 65 to 69 ms.

TCP in a burst offers several times the link's rate. Sized for the link, the emulator was 45 ms late in
dilated `incast` with `tcp-striped`; it now counts three times the rate.

## Crashes

- The emulator was sized for the steady 15,000 messages/s (3 shards), but the backlog after a restart
  arrives at three times that.
- With state on the disk, the up direction was still 25 and 38 ms late. The disk has one interrupt,
  bound to the last CPU, and the plan gave the last CPU to the ingress thread, through which every
  packet passes: 59 µs of softirq time a message. That CPU now goes to the gateways.
- The orchestrator was not pinned, so its 150 forks and its snapshots could land on a polling thread's
  CPU. It is now; the effect was not measured by itself.

Result, quiet: `crashes` valid in 3 of 3 runs (two on tmpfs, one on the disk), generator lateness 0.8,
0.5 and 1.8 ms.

Tried and dropped: in scenarios with outages, keep the generator at real-time priority throughout and
leave all I/O to the library's thread. Generator lateness on tmpfs was 0.69 and 0.20 ms with it, and
0.43 and 0.49 without; it cost 20% more gateway CPU. The lateness had been a lack of CPUs.

## The soak

It had run on 8 cores, where 600 gateways shake hands and drain their backlog on 3 CPUs after each
kill. That explanation was not tested there. On the quiet machine the first 52 s of `soak.toml`, with
each of its faults once, were valid at the full 40,000 messages/s (generator 0.41 ms).
