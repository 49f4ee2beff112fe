# The TCP peers

A comparison is only worth as much as its competitors, so the four peers had to be at least as
strong as the prototypes measured before the project began ("reference" below). Latencies are in ms,
on `peak.toml` with seed 1 and 20 s unless stated. The machine (32 vCPUs) was shared with compilers
and fuzzers throughout.

## Structure

One protocol serves all four: 16 KiB chunks that name their message and offset, over one or several
TLS streams, and an 8-byte ack per message. A custom BIO gives one `recv` per wake-up into a buffer
that belongs to the thread, and one `send` for up to 64 KiB of records. All streams of a gateway
move to one aggregator thread, which also runs the application, so the data path has no lock and no
hand-over between threads. The sender learns that a chunk has arrived from `tcpi_bytes_acked`, so
striping needs no chunk acks.

## Making the striped peer strong

| Step | p50 | p99 | p99.9 | Wire bytes per payload byte |
| --- | --- | --- | --- | --- |
| Reference | 19.5 | 75 | 236 | |
| First version, 8 s only | 20.2 | 70 | 178 | 1.045 |
| First version | 20.3 | 95 | 323 | 1.045 |
| The same, reinjecting after 1.5 round trips instead of 2 (dropped) | 20.1 | 91 | 350 | 1.071 |
| Late assignment, and a stall as a cost | 20.8 | 88 | 274 | 1.045 |
| Plus restarting a collapsed BBR | 19.7 | 65 | 142 | 1.045 |

Each row is one valid run. The 8 s run looked finished and was not: p99 per second was about 70 until
second 10 and about 105 afterwards. The first guess, that loss recovery was slow, was wrong:
earlier reinjection bought 2.5% more wire bytes and no clear gain. A log of `TCP_INFO` at every chunk
of the slowest messages showed three causes.

1. A subflow with one overdue chunk was excluded outright, so chunks went to another one whose
   estimated departure was 600 to 2,400 ms away. A stall now adds its age to the arrival estimate.
   A dead path still drops out within a few round trips, and a single loss costs little.
2. The limit on a subflow's backlog was in bytes. At a pacing rate of 0.3 MB/s, 96 KiB committed
   360 ms ahead, while BBR changes its rate every round trip. The limit is now 10 ms.
3. BBR's estimate collapses on a mostly idle connection: one fell from 8.5 to 0.3 MB/s between two
   messages on a 12 MB/s path, and was at 0.5 MB/s 300 ms later. The onset matches BBR's 10 s
   ProbeRTT period. Switching the socket to Reno and back puts BBR into startup again. The peer does
   that on an idle subflow below a quarter of the path's rate, at most once a second.

The third step is the large one, and it makes this peer stronger than the reference. It needs the
path's rate, which pullwire is never told. `tcp-bbr` and `mptcp` do not get it, because they stand for
what an application on an ordinary socket has; it would probably help them too, and was not measured.

## Acks must not be paced by BBR

On `peak-cuts` one gateway had 8 messages handed over within 110 ms and confirmed up to 5.3 s later,
all at the moment its cut path came back. The second copy of each ack should have arrived on a live
path. The likely cause was BBR pacing the return direction at the tiny rate that it measures for
acks. The aggregator's sockets now use CUBIC, and the two copies go on the two streams that last
brought data. The two changes were measured together: the maximum fell from 5,317 to 1,242, and the
worst-second p99 from 131 to 126.

## Against the reference

| Peer | Reference p99 | Valid runs here | Invalid runs (emulator late) |
| --- | --- | --- | --- |
| `tcp-bbr` | 189 (186-211) | 177*, 200, 206, 215 (seed 3) | 259, 259 (seed 2) |
| `tcp-striped` | 75 (74-78) | 65* | 73, 80, 67; then 1,017, 598, 4,469 (seeds 1-3 each) |
| `mptcp` | 436 (432-443) | 383* (8 s) | 7,898, 5,454; 473 (seed 2); 19,412 without an outcome (seed 3) |
| `tcp-cubic` | 21,200 | none | 3,476 |
| `tcp-bbr`, unordered | 78 | 123 with the earlier unsent limit | 129 with it; 90 with the current one |
| `tcp-striped`, unordered | 60 | none | 77, 82 |
| `tcp-striped`, `peak-cuts`, worst second | 182 | 126, 158 (seed 2) | 124; 377, 2,836 (seed 3) |

\* Before the change to the acks.

- `tcp-bbr` agrees with the reference, CPU included: 2.0 to 2.2 cores against 2.1.
- `tcp-striped` is better because of the BBR restart. Without it, it is worse (88), for a reason that
  was not found.
- `mptcp` agrees in its one valid run (p50 41.5 against 42.9). It needs 65 us of softirq time per
  message, three times TCP's, and is the first to collapse when the emulator is late.
- `tcp-cubic` is far better than the reference, but in an invalid run, and the cause is unknown.
- Unordered `tcp-bbr` was weaker than the reference, because a short message waited behind up to 2 ms
  of unsent data at the path's rate, which is far longer at BBR's actual rate. `TCP_NOTSENT_LOWAT` is
  now 0.2 ms, and at least 4 KiB. Neither unordered mode is shown to be as strong as the reference.

The last two series ran at load averages of 40 to 140, and 12 of 15 and then 8 of 9 runs were invalid.
They need repeating on an idle machine.

## A valid run can still be a wrong one

With the emulator at nice -20 and other work on the machine, the aggregator was starved while the
emulator stayed on time. The runs counted as valid, and gave p99 331 for `tcp-bbr` and 108, 133 and 4,130 for
`tcp-striped` (reinjecting after 1.25, 1.5 and 2 round trips). With the same priority for every process
of the run, `tcp-bbr` gave 177 and the last two 91 and 95. Nothing checks the aggregator's wait for a CPU.

## A stalled subflow that looked healthy

`ReinjectsTheChunksOfAStalledSubflow` hung once in CI. It passed 400 runs of 400 at a load average of
100, and failed about 15% of them at 250. A dump at the deadline showed subflows that were full, tracked
no chunk and were not stalled. A subflow remembered only its first overdue chunk. When TCP acknowledged
that one late, the stall ended, although later chunks were overdue too; the scheduler then preferred
that subflow for their reinjection and waited for ever. It now keeps every overdue chunk: 0 failures in
500 runs under similar load. The test was right and is unchanged.

## Restarts

The TCP aggregator "never recovered" from a restart in `fleet-scale.md`. Its ordered reassembly
started at message 0 of each gateway, which had long been acknowledged; everything else piled up behind
it. Options:

- A hello per connection with the first pending index. Acks come out of order, and an old aggregator's
  last ones can arrive after the hello, so the list of gaps would have to be updated. Not built.
- Chosen: each chunk names the run of messages just before its own that will not come, as of when it is
  written, and whether it was on a connection that failed. That is 8 bytes per chunk, and it covers a
  restarted gateway too. Keep-alives find an aggregator that rebooted without a reset; that case was
  not tested.

`peak.toml` at 20,000 messages/s with the aggregator down for 2 s: no violation, and 99% of gateways had
a confirmation after 1,082 ms (`tcp-bbr`) and 2,402 ms (`tcp-striped`). Both runs were invalid.

The longer header broke the test server, whose buffer was a whole number of headers and now 16 bytes
short of a record. I ran that test once before pushing; it failed in a quarter or more of the repeated runs.

## Bounding partial messages

I had thought that TCP cannot bound them without a deadlock. It can nearly: a worker that is short of
memory stops reading from gateways that have no partial message, and always reads the others. With
`tcp-striped` on `incast` dilated 5 times, where 6 violations had been, there is none in two runs, and
the peak is 147 and 167 MiB of 256. The data waits in the kernel instead, which no figure counts. Both
runs were invalid (emulator late); the second 1 MiB burst took 1,518 and 936 ms.

## `mptcp` beside pullwire

| Set-up, 26 CPUs of the shared machine | Result |
| --- | --- |
| Undilated, seeds 1 and 2 | Invalid: the emulator was 0.5 to 1 s late. p50 7.7 and 5.7 s, with messages unconfirmed after 30 s. pullwire's runs in between were invalid too (p99 769 and 636; the host took 9 and 30 s of CPU). |
| Dilated 2 times, 5 shards | Invalid: 10 ms late. p99 450; one connection had 24 messages unconfirmed after 5 s. |
| Dilated 3 times, 6 shards, seeds 1 to 3 (commit 5401601) | All valid. p99 462, 442 and 416 against pullwire's 59.0, 60.9 and 60.9: ratios of 0.13 to 0.15. |

The dilated figures agree with the undilated reference of 436.
