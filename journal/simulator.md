# The deterministic simulator

## Problem

The protocol core has no I/O, but its guarantees concern crashes, disks and networks. Two tools were
needed: a fast replay of the lab's scenarios for tuning, and a search for fault schedules that break
a guarantee. Both had to run the real handshake transport and the real stores, since the first bugs
were expected at their joints.

## Hosts

A host repeats what the runtime's threads do, as callbacks on one event queue. Choices that matter:

- **A thread runs only when its deadline, a wake-up or a packet is due.** Polling every shard at every
  tick would be simpler, and would hide a core that returns a deadline too late.
- **A store call has two delays**, one before its effect and one before its return, so a kill can land
  before, inside (`operations_until_crash`) or after a commit that the core never hears of.
- **Clocks differ by up to 1,000 hours per host.** Any arithmetic that mixes two hosts' clocks fails at
  once.
- **A socket holds packets that are still on their last link.** The buffer's capacity is applied when
  it is read, which is exact because a read empties it. A data packet therefore costs one event (at
  the ingress, where arrival order matters) and a control packet none.

`peak.toml` for 3 simulated seconds took 7.7 s including start-up and the report, and
`slow-consumer.toml` (24 s) took 43.8 s, both on a machine with a load average above 70. The profile
is flat: packet checksum 12%, event queue 11%, payload copy and comparison 9%, and cache misses on
packets that have aged for one propagation delay. A calendar queue could have saved at most a tenth,
so the binary heap stayed. Durable scenarios keep every outbox in memory twice (cached and durable):
`peak-durable.toml` needs 7.6 GB.

## The credit audit

The equation `granted = arrived + lost + written_off + expired + outstanding` cannot catch a ledger
that moves bytes to the wrong term, because one function updates both sides. The first version also
required `arrived + late <=` the bytes that reached the sockets, which is too weak for the same
reason: control packets leave slack. The audit now parses each packet that a shard accepts and
requires equality with the IP bytes of the data packets. Two planted bugs (a late packet refunded, a
write-off counted twice) keep the equation true and are caught by this comparison.

## The oracle

It sees what applications see, and which faults were injected; `simulator-oracle.md` describes how it
later came to model the disks. Wrong first versions:

| First version | Why it was wrong | Now |
| --- | --- | --- |
| All work ends within 300 s of healing | Too lax for a stall; at 60 s, about 80 of 6,000 seeds failed only because a slow application had 1,000 messages | No sender may go 60 s without an outcome |
| Any `protocol` error is a violation | A flipped bit fails a TLS handshake with that code | Only in an established session |
| A repeat needs the flag | Passes a receiver that flags everything and remembers nothing | A repeat also needs a cause: a release, or another process and no known receipt |
| A sender that ignored its window recovers by itself | The receiver drops what it did not ask for and still acks the packet | That fault ends with a restart |

It once exempted two limits of the product; `unflagged-repeats.md` and `evicted-streams.md` closed them.

Most worlds use a random subset of the fault kinds (10%, 30% or all). With all kinds in every world,
restarts keep resetting the state that a rarer bug needs.

Each seed runs in a forked child, so an abort or an endless loop fails one seed. That costs: system
time is 30% of the run, mostly page faults of a fresh heap.

## What it cannot find

Threads are interleaved only between calls into the core, so data races are left to TSan. The fault
list also limits the search: 20,000 seeds passed while a lease bug was open, because links keep packet
order and no fault delayed packets for seconds. Reading the code suggested the schedule; with
`delay_packets` added, 6,000 seeds found it and a second lease bug.

A seed replays only on the commit that produced it, since any change of timing reorders the draws.
Failing seeds stay in the tests, but each bug also has a directed test or a planted patch.
