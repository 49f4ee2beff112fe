# Database events in the lab

The lab runs each PostgreSQL server in its own PID namespace, delays a lagging replica's WAL in a relay, and counts the ledger's rows once, from the last primary.

It supersedes no page.

## Problem

Every figure about a database fault came from a separate script on loopback, without emulated links, the simulator or a
repeatable scenario. The targets for recovery need three figures per fault: the time without a writable database, the
worst second's p99 and the number of new handshakes. The lab had none of them, and no way to close an aggregator.

## Decisions

The rejected options were argued and not built, unless a result is given.

**Signals and clean-up.** PostgreSQL's children call `setsid`, so a signal to the process group misses them. The lab stops the
postmaster first, which freezes its list of children, and then signals that list. A stopped backend cannot notice that the
postmaster has died, so a lab that is killed during a pause would leave it behind for good. A PID namespace lets the kernel end it.
An IPC namespace, with dynamic shared memory of type `sysv`, frees what SIGKILL leaves. After SIGKILL of the lab during a pause, none of its 26 descendants
remained; 13 of them had been stopped. The cost is that process ids start again at 1 after `kill_database`, as in a container.

**Replica lag.** `recovery_min_apply_delay` delays only the replay. A promotion applies all the WAL that was received, so it would lose
nothing. Stopping the WAL receiver before the event would give the replica no lag at other times. The relay delays the primary's bytes
from `START_REPLICATION` on, and drops them when the primary dies. On one small scenario with 1 s of lag, the emulated run lost
116 delivered messages, the direct run 119 and the simulator 120, each beginning with the same message.

**Who counts the rows.** Each aggregator used to count the ledger when it got SIGTERM. An aggregator that stops before a promotion
would then record rows that the promotion loses. With that behaviour put back, `ReportsTheRowsThatALaggingReplicaLost` fails. The orchestrator now
counts after the last event. A missing row used to count as `confirmed_before_taken`, and only on real sockets. It is now
`lost_after_delivery` in the simulator too, and no event excuses it.

**The unwritable time.** A probe that writes would block on a missing synchronous replica, and with it the orchestrator's only thread.
The probe reads `pg_stat_replication` or `pg_is_in_recovery()` instead. The first version ended the outage when the probe returned. On full CPUs a
1.5 s pause then measured 1,892 and 1,630 ms, which loosens any target that adds to it. Ending it when the successful probe began gave 1,686 and
1,565 ms. The rest is probably the orchestrator's own lateness.

**Which fault a second belongs to.** A fault at 16 s also delays the last messages that are due in second 15. By due time, that
second would count for the previous fault. It counts for the fault during which its p99 message was confirmed.

**Payments.** A document is generated again for verification, as random payloads are. One core generates 640 to 780 MB/s, so `peak.toml` needs
more than a core at each end for it. gzip shrinks 2, 8 and 64 KiB to 44%, 30% and 25%. Remittance text fills a document to its size,
since padding with spaces would flatter a codec. The documents were not validated against the schema.

## A wrong guess

The first test of `stop_aggregator` expected no `redelivered()` flag after a clean close. With durable outboxes, 36 of 184 first hand-overs had
one. No message was handed over twice, against 34 after a kill, so the test now checks that.

## What the library does

These are single runs of `database-faults.toml` with 200 gateways, 8 members and 60 messages/s per member, at `4ed857a` and, simulated, `0031a47`. The real runs had 6 CPUs of a
machine with a load average near 40. They are invalid: the load generator's p99 lateness was 59 ms with `--direct`, and 1,141 ms with emulated links.
No run had a violation. Each cell has the unwritable time and the worst-second p99 in ms, and the new handshakes.

| Fault | Simulated | Emulated links | `--direct` |
| --- | --- | --- | --- |
| Pause of 1.5 s | 1,500; 1,611; 1,601 | 1,686; 8,105; 1,632 | 1,565; 4,741; 1,777 |
| Kill for 3 s | 3,000; 4,112; 11,004 | 4,063; 15,269; 2,199 | 3,871; 16,838; 2,678 |
| Promotion after 0.5 s | 500; 650; 0 | 687; 9,053; 44 | 610; 2,412; 5 |

An outage of more than a second makes about all 1,600 connections repeat their handshake. The simulator charges no CPU time for that, which probably explains
why it recovers sooner. On real sockets the backlog of the kill reaches into the promotion's period.

A rolling restart of the eight members, 3 s apart and for 1 s each, had a worst second of 101 ms in the simulator, with 200 handshakes per member. The
invalid real run had 274 to 1,619 ms. The promotion of a replica with 2 s of lag lost 978 delivered messages in the simulator and 1,039 on real
sockets. Neither run had a violation of another kind.
