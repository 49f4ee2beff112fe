# Admitting only into resident memory

Problem: `incast` dropped nothing in simulation, but 3.1% on real sockets with time dilated 5 times, and
2.5% undilated. 37,244 of the 37,692 drops were at the receiver's sockets, with the ingress queue nearly
empty. They came in the first 200 ms of each burst, while RSS rose from 140 to 317 MB.

Cause: a burst has 256 messages of 1 MiB admitted at once. The first packet of each touches a fresh huge
page on an I/O thread, which takes up to 8 ms in this virtual machine. The arena prefaulted only a quarter of
the budget, and returned half of it after each burst.

Options:

- Touch the whole budget in `Receiver::open`. Every small receiver would pay 256 MiB and up to a second.
- Small pages: the same total cost, spread over the I/O threads' packets.
- Touch pages on a background thread, and let admission wait for them. Chosen. The senders wait a little
  longer for admission, which is ordinary back-pressure, instead of losing packets.

Result on an idle machine, alternating with the baseline, seed 1:

| `incast` | Socket drops | Second 1 MiB burst |
| --- | --- | --- |
| Baseline, undilated | 7,570 to 10,301 | 825 to 1,167 ms |
| With this change, undilated | 1,107 to 4,925, nearly all in the cold start | 760 to 786 ms |
| With this change, dilated | 0 | 774 ms |

The baseline differs in more than this change. The cost: the arena keeps what it has touched, up to the
budget. `slow-consumer` then had an RSS of 291 MiB, as buffers up to 32 KiB came from the heap on top of a full
arena. Only those up to 8 KiB do now.

## RSS under a slow consumer

That did not help: RSS was still 294 to 305 MiB for a budget of 128. `smaps` showed 160 MiB of arena, 60 of heap
and up to 30 of the lab's own ledger. The last 50 MiB came in the catch-up, when the whole budget held large
partial messages and fragmented the arena.

First attempt (no effect): limit queued and incomplete bytes to three quarters of the budget while the delivery
queue is long. The lab's application fetches at once and holds the messages, so its queue is never long. Now
what the application holds counts too, and the limit lifts if it stops settling, since it may be waiting for more.

`slow-consumer` at `a508cf7`, 32 vCPUs, all runs valid:

| Seed | RSS | Unconsumed | Fewest taken in a second, 5 to 14 | Longest gap | Drops |
| --- | --- | --- | --- | --- | --- |
| 1 | 251.9 MiB | 104 MiB | 27,996 | 764 ms | 0.02% |
| 2 | 252.0 MiB | 106 MiB | 27,997 | 587 ms | 0.01% |
| 3 | 294.0 MiB | 128 MiB | 27,988 | 1,549 ms | 1.7% |

During seed 3 the machine was disturbed: the runs right after it were invalid for TCP as well. A receiver that is
short of CPU fills its budget with partial messages, which this limit does not cover.

## The limit ran ahead of the touched pages

`incast` still dropped thousands of packets at the sockets in some runs. Timing each round of the I/O threads
showed reads of 8 to 33 ms just after a burst began, in the second burst too, while RSS jumped by 64 MiB. Two
causes: the allowance of 20 MiB of untouched memory stayed on top of the limit for ever, and a scheduled
reservation, which has no buffer yet, was counted both as reserved and as free space. Three bursts behind a
512 KiB buffer, one run each on a busy machine: 22,382 socket drops before, 7,733 without the allowance, and
1,865 with both fixed.

## One limit, and small buffers in the arena

The two limits are now one bound on reserved bytes. Its three quarters apply whenever the application
has settled something in the last 250 ms, which also covers partial messages: an overloaded receiver holds
195 MiB of 256. The cost, simulated: the cold `incast` burst takes 861 ms instead of 805, and the second is unchanged.

| Step | RSS, MiB | Notes |
| --- | --- | --- |
| One limit; prefault only three quarters | 260 to 272 | Worse. Each I/O thread's heap grew from 10 to 26 MiB in the catch-up. |
| Buffers over 2 KiB come from the arena while memory is closed | 233 | Each heap has 6 MiB; the arena 150 instead of 120. |
| Prefault the whole budget again, as the arena reaches it anyway | 224, 226, 230 | Seeds 1 to 3, 32 vCPUs, valid. 36 MiB are the lab's ledger. |

Those three runs took at least 27,600 messages/s. **Their longest gaps, 1,090, 1,208 and 1,228 ms, miss the
1 s** that seeds 1 and 2 met before, on another machine. A run on a contended host was invalid, with 220 MiB,
26,900 and 1,762 ms. Without a CPU cost the simulator has 580 ms, starting when the application speeds up.
At that moment real runs drop 10,000 packets at the sockets, and so does the simulator with
`--packet-cost 3500`. I suspect those drops, but have not shown that they cause the gap.

| Tried against the drops, simulated with that cost | Drops |
| --- | --- |
| Without the limit by the I/O threads | 74,000 |
| With it | 36,000 |
| No conditional credit while senders wait for memory; removed | 32,000 |
| The reply interval jumps to twice a long socket wait; removed | 29,000 |
