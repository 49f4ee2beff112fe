# The full rate on several machines, with lanes

The result below did not hold at a later build: [release 0.3.0 collapses](#release-030-collapses).

## The question

Does a group of eight, with lanes and the receipt log, hold the brief's 320,000 messages/s exactly once in PostgreSQL, with a p99 within 50 ms of the floor,
and does it stay correct when a member loses power? At `639a5f2` it [confirmed 98,000](where-the-time-goes.md).

One host cannot answer that: at about 300 µs for each durable message, the gateways alone need 96 cores, and a killed process does not test a sync.
The smallest cluster with room for the load has eight cores for the database and for each member, and 224 for the gateways, whose machines also
carry their traffic in user space. That is the cluster of the earlier table, so the two can be compared.

## The answer

**The group now carries the whole rate, exactly once, also through a power loss. It misses the latency target by far.** No run had a p99 within 50 ms of the floor of 25 ms, and
every run is invalid, by a generator lateness of 7.6 to 13.6 ms. The runs show throughput, correctness and where the time goes; they rank no latency.

## Method

The machines, the MTU of 9,000, the round trip of 20 ms and the loss of 0.1% are those of [the earlier table](where-the-time-goes.md#method). The build is `cf0f29b`, with
`full-rate.toml`, `aggregators.lanes = 8` and default options. All but the first column also wrote a trace of the link controller. Each column is one run of 30 s, or of 17 s if its outboxes are on tmpfs or its load is a quarter without a fault. PostgreSQL always had fsync on.
A power loss kills a machine's programs without closing their sockets, and drops its unsynced writes.

| | Full rate | Member loses power at 14 s, for 4 s | Full rate, outboxes on tmpfs | A quarter | A quarter, outboxes on tmpfs |
| --- | --- | --- | --- | --- | --- |
| Offered; confirmed, messages/s | 320,000; **328,000** | 320,000; **315,500** | 320,000; 305,900 | 80,000; 80,200 | 80,000; 80,400 |
| Delivered; violations | All 9,600,654; 0 | All 9,600,654; 0 | All; 0 | All; 0 | All; 0 |
| Last outcome, ms after the load | 1,654 | 1,468 | 2,069 | 177 | 86 |
| `send` to `delivered`: p50; p99 (floor 25) | 314; 15,345 | 363; 12,981 | 304; 5,999 | 53; 1,942 | 33; 119 |
| of which `send` to hand-over | 274; 14,764 | 325; 12,759 | 274; 5,967 | 29; 1,888 | 17; 85 |
| hand-over to decision | 1.4; 5.7 | 1.3; 5.2 | 1.4; 4.5 | 0.2; 3.2 | 0.2; 1.3 |
| decision to `delivered` | 28; 472 | 27; 233 | 23; 87 | 20; 108 | 16; 44 |
| PostgreSQL, of 8 cores | 2.4 | 2.1 | 2.6 | 1.8 | 1.8 |
| Mean member: pullwire; tunnel; stolen, of 8 cores | 1.5; 1.2; 1.3 | 1.4; 1.1; 1.9 | 1.4; 1.2; 1.5 | 0.9; 1.0; 1.6 | 0.9; 1.0; 1.4 |
| Gateway machines: stolen cores, mean and worst | 2.3; 5.3 | 2.3; 5.5 | 2.8; 5.7 | 2.2; 5.3 | 1.5; 5.2 |
| Gateway machines: disk busy | **99%** | **99%** | | **92%** | |
| CPU per message: database; member; gateway, µs | 7; 36; 211 | 7; 34; 205 | 8; 38; 223 | 23; 94; 495 | 22; 92; 422 |
| Connections lost or moved | 3,854 | 7,411 | 4,045 | 1,933 | 1,160 |
| The slowest 1% came from | The heaviest gateway | 94%: the heaviest | The three heaviest | 37%: the heaviest | Many |

In one more run at a quarter of the load, the database lost power at 9 s, and a machine with 22 gateways at 18 s. All 2,399,804 messages were delivered once. The database
accepted connections again after 3.8 s, and the median message of the outage's first second waited 4.5 s. All 4,800 connections attached again, one by one.

## What it shows

1. **The database is no longer the limit.** It takes 7 µs for each message, against 57 before, and half of its machine is idle.
2. **The gateways' machines are.** Their hosts took up to 70% of their CPU time, and 21 outboxes shared each disk. Both are artefacts of the test. At a quarter of the load, taking the disks
   away lowered the p99 from 1,942 to 119 ms.
3. **The members' tunnels come next.** They carried 130 to 170 MB/s at most, against the 95 MB/s of a mean member. On the two members whose hosts stole a quarter of the CPU time, grants waited
   60% of the time, and the link controller stayed near the delivery rate. On the others they waited 2 to 28% of the time.
4. **The tail is the heaviest gateway,** which sends 21 MB/s. It fell up to 20 s behind, and caught up within 2 s of the load's end. That was not traced. It may be its machine, or its equal share at a member whose link is full.

## Wrong guesses and failed runs

| Guess or run | Result |
| --- | --- |
| The link controller mistakes the hosts' pauses for a queue. | With its rate fixed at 160 MB/s the group confirmed only 220,000 messages/s, with a p50 of 900 ms. That was one run, in which the database's host also stole 1.6 cores. The trace shows no false overflow. |
| A slow sync limits one gateway's rate. | A simulated gateway with 8 lanes carries 10,000 messages/s with syncs of 100 ms, at a p99 of 1.1 s. |
| A first run with outboxes on tmpfs | It confirmed 184,000 messages/s while the database's host stole 2.3 cores. The script then stopped the members too early, so 1.8 million messages had no outcome. |

## Release 0.3.0 collapses

`full-rate.toml` ran at `8a219a2` with 8 lanes, messages of 2 KiB and no fault, on 37 virtual machines of 8 cores. Only the first run is valid; in the others, the generator was 16 to 26 ms late.

| Offered per second | Confirmed per second | Delivered by the end | Of those, flagged | p50; p99 in ms |
| --- | --- | --- | --- | --- |
| 320,000 | 88,000 | 67% | 64% | 27,300; never |
| 320,000 | 161,000 | 82% | 44% | 8,115; never |
| 320,000 | 104,000 | 58% | 76% | never |
| 320,000 | 100,000 | 51% | 84% | never |
| 160,000 | 160,000 | 100% | 1.5% | 48; 647 |

The members had spare CPU, and the only violations were messages without an outcome at the end. A build without moves for slowness confirmed 239,000 to 318,000 in three runs, so those moves are the cause.
That build is no fix, because a degraded member would keep its load. [Admitted moves](full-rate-with-admitted-moves.md) replaced that rule.
