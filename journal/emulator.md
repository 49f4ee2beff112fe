# The link emulator

## Problem

The main job sends about 550,000 packets/s over 1,450 paths, each with its own rate, queue, loss and
delay, into one shared queue. pullwire, TCP and MPTCP must see the same network, and a run counts only
if the emulator's p99 lateness is at most 1 ms. It must also work without root and on two cores.

All figures: 32-vCPU AMD EPYC VM, Linux 7.3, `scenarios/peak.toml`, one run each unless stated. The
machine was shared with compilers at idle priority.

## Design, and what was rejected without building it

- **User space on TUN, not netem.** netem cannot trim, and the simulator could not share its model.
  Here both call the same `AccessLink` and `IngressLink`.
- **Links apply events themselves.** Each link holds a precomputed schedule and looks up the packet's
  time. No thread broadcasts events, undo cannot go wrong when events overlap, and an event takes
  effect at its exact time however late a thread is.
- **One TUN pair per shard, steered by routes**, not one multi-queue device steered by eBPF. Loading
  eBPF needs real root. A /32 route per gateway works in a user namespace.
- **Two namespaces, not one per gateway.** The gateway index travels in the destination address and
  the emulator swaps the host parts. MPTCP then needs one endpoint per path index.
- **No copy between read and write.** Frames are read into reference-counted chunks; a packet is a
  pointer into its frame; `writev` gathers a coalesced batch behind a rebuilt header.
- **The shared queue runs ahead of the clock** by half the shortest one-way delay, in one thread. Its
  drops therefore depend on emulated time alone.
- **Coalescing windows are in emulated time.** Coalescing whatever is due would help a late emulator
  catch up, but would make the receiver's CPU figures depend on the emulator's health. The result is
  2.2 packets per write for `tcp-bbr`, 2.1 for `tcp-striped` and 1.5 for `mptcp`.

## How many shards

Each shard has one polling thread per direction. p99 lateness in ms, 7 to 10 s of load:

| Shards | Transport | Up | Down | p99 read wait, down | Message p99 |
| --- | --- | --- | --- | --- | --- |
| 3 | `tcp-striped` | 0.14 | 336 | 369 | 20,452 |
| 4 | `tcp-striped` | 0.49 | 185 | 75 | 7,044 |
| 5 | `tcp-striped` | 0.25 | 4.7 | 1.4 | 67.7 |
| 5 | `mptcp` | 0.88 | 0.13 | 0.13 | 354 |
| 7 | `tcp-striped` | 0.15 | 0.14 | 0.15 | 70.6 |
| 7 | `mptcp` | 0.16 | 0.12 | 0.12 | 382 |
| 7 | `tcp-bbr` | 0.13 | 0.12 | 0.11 | 122 |

Wrong guess: I expected the upward direction, with three times the packets, to saturate first, and
meant to give some of the 15 CPUs back to the gateways. The downward one collapses first. A write
costs 7 to 9 µs in either direction, and the write of an acknowledgement also runs the sender's
transmit path. The default is one shard per 80,000 packets/s, which gives 7.

The sweep also showed a gap in the validity rule. Lateness is counted from when a packet was read, so
a backlog in the TUN queue is invisible to it. A p99 read wait above 5 ms now invalidates a run too.

## Small machines

`tcp-bbr`, 600 gateway processes, restricted with `taskset`. p99 lateness in ms:

| CPUs | Emulator | Messages/s | Up | Down | Load generator |
| --- | --- | --- | --- | --- | --- |
| 2 | sleeping, nice -20 | 1,303 | 8.1 | 14.7 | 9.4 |
| 2 | sleeping, `SCHED_FIFO` | 724 | 0.16 | 0.19 | 13.6 |
| 2 | the same, gateways' sampling staggered | 724 | 0.15 | 0.17 | 0.92 |
| 4 | sleeping, nice -20 | 3,909 | 10.0 | 1.3 | 1.8 |
| 8 | 1 shard | 9,121 | 3.7 | 0.16 | 1.8 |
| 8 | 1 shard | 5,791 | 0.15 | 0.12 | 1.6 |

The second row changes both the policy and the load, so it does not separate their effects. The load
generator's 13.6 ms was not load at all: 600 processes read `/proc/self/status` at the same instant
each second. The first rule for `--scale-to-cores`, 18,000 packets/s per CPU, was too high because the
emulator, not the sum of CPUs, is the limit; the rule now follows the shard count.

With pullwire on 2 CPUs of an idle machine (724 messages/s for 8 s, commit 38e39c0), three runs of three
were valid, with a p99 lateness of at most 0.13 ms and 0.69 ms for the load generator. The `baseline`
commit collapses there: two runs had a message p99 of 16 and 23 s, and a third was stopped after 60 s.

## What failed

- **Nice -20 for the polling threads.** It looked free. But a scheduler group's weight is divided
  among CPUs by load, so the pollers took nearly all of it, and the aggregator lost its CPUs to
  processes of other groups while the run still counted as valid: `tcp-bbr` p99 was 331 ms against
  177. Removed.
- **A busy machine.** The first full run, at a load average of 35, had lateness of 2.8 ms and a
  message p99 of 4.8 s. It was reported as invalid, as intended.
- `txqueuelen 65536` is refused by this kernel; the devices use 32,000.

## Calibration

`pullwire-lab calibrate`, configured 20 ms, 2% loss in runs of 2, 50 Mbit/s: minimum round trip
20.08 ms, median 20.34 ms, loss 2.018%, runs of 2.035, 49.98 Mbit/s. As an unprivileged user,
configured 4.708 ms and 1,000 Mbit/s: minimum 4.93 ms, median 5.30 ms, 1,000 Mbit/s.
