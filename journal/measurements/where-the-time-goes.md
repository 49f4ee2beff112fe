# Where the time goes in the main job

## Question

Does a group of eight hold the brief's 320,000 messages/s exactly once, and what do the machines do meanwhile? One host cannot answer that:
at 375 µs per durable message, the gateways alone need 120 cores. The smallest cluster with room for the load has eight cores for the database and for
each member, and 224 for the gateways.

**It does not.** At `639a5f2` the group confirms 98,000 of the 320,000 messages/s. The database's machine is the only one that is full, and the group
collapses into moving its connections at every load that was tried. The transport alone carries the whole rate on the same machines.

## Method

- 37 virtual machines with 8 AMD EPYC cores each: PostgreSQL 15 with fsync on, 8 members, and 28 machines for 600 gateway processes with directory outboxes.
- `full-rate.toml` for 20 s, with the programs of `docs/contributors/lab-programs.md` and default options, and with socket buffer limits of 32 MiB. Messages have 2 KiB.
  The brief's mix of sizes is 5.8 GB/s, far above what these machines' user-space tunnels carry, and was not run.
- One path per gateway, an MTU of 9,000, a round trip of 20 ms, and 0.1% loss. Members are 2 ms from the database. A sync takes 1 ms.
- Each machine's start time was corrected for its clock offset. `benchmarks/phase_table.py` gives the phases of the messages after a warm-up of 5 s.
  `benchmarks/sample_machine.py` measured each machine from second 6 to second 18.
- Each column is one run. The hosts took up to half of a machine's CPU time ("stolen"), and all runs but one are invalid, by a generator lateness of 5.2 to 9.4 ms.
  The table shows where the time goes; it ranks nothing.

**The limit.** A message needs the round trip (20 ms), the outbox's sync (1), a round trip to the database (2), its commit (1), and the sync of the
outcome (1): **25 ms**, or 20 ms without disks. The whole job therefore needs 20.03 s. No resource forbids that. Appending the rows and one receipt row per commit costs the database
12 µs per message in a libpq benchmark, which is 3.8 of its 8 cores. The members need 1.6 of their 8 cores each, and a gateway machine about 4 of its 8.

## The table

Times are in ms. "Never" means not within 30 s after the load.

| | The main job | The same at an eighth | No database: receipt directories, at a quarter | Transport only, in memory |
| --- | --- | --- | --- | --- |
| Offered; confirmed, messages/s | 320,000; **97,700** | 40,000; 40,000 | 80,000; 76,600 (valid) | 320,000; 323,800 |
| The job took (limit 20.03 s) | **54% done after 50 s** | 21.0 s | 26.3 s | 20.3 s |
| `send` to `delivered`: p50; p99 (limit 25, or 20) | never; never | 783; 9,720 | 50; 11,905 | 39; 2,528 |
| of which `send` to hand-over | never; never | 700; 9,655 | 27; 11,879 | 25; 2,508 |
| hand-over to decision | | 1.5; 10 | 0.0; 0.8 | 0.1; 1.1 |
| decision to `delivered` | | 61; 269 | 22; 91 | 13; 53 |
| Members finished after the load: half; 90%; last | never | 898; 921; 921 | 58; 6,244; 6,244 | 52; 288; 288 |
| Gateways finished after the load: half; 90%; last | never | 406; 743; 952 | 2,092; 3,810; 6,262 | 20; 57; 300 |
| Connections lost or moved | 22,022 | 13,844 | 0 | 0 |
| Database: computing; sending; stolen; idle | **70%**; 11%; 0%; 18% | **68%**; 9%; 6%; 16% | | |
| Database: processes waiting for a CPU; disk busy | **14.8**; 45% | **15.5**; 41% | | |
| Database backends: on a CPU; lock table; WAL; for the client in a transaction; idle | 4%; 15%; 4%; 15%; 57% | 4%; 22%; under 2%; 14%; 51% | | |
| Mean member: computing; sending; stolen; idle | 19%; 12%; 24%; 44% | 13%; 11%; 22%; 52% | 20%; 13%; 29%; 35% | 21%; 19%; 15%; 41% |
| Mean gateway machine: computing; sending; stolen; idle or on disk | 32%; 4%; 17%; 47% | 15%; 4%; 20%; 62% | 25%; 7%; 19%; 46% | 20%; 11%; 25%; 44% |
| Gateway machines: disk busy | **93%** | 67% | **93%** | |
| CPU per message: database; member; gateway, µs | 57; 112; 253 | 136; 192; 710 | none; 154; 609 | none; 39; 148 |
| Why the last were last | All waited for the database | 77% of the slowest 1% came from the heaviest gateway, whose machine had 42% stolen | All of the slowest 1% went to one member, whose machine had 50% stolen | 93% went to two members. Each member's tunnel used 0.7 to 0.8 of its one core |

"Sending" is the CPU time of the tunnel's threads, and "computing" is the rest of the busy time; for the database it is PostgreSQL's own. A gateway's CPU time is per offered message.

## What it shows

1. **The database is busy, and mostly not with messages.** It used 5.4 cores at 40,000 messages/s and 5.6 at 98,000. The work follows the 4,800 connections and their moves.
   More backends waited for the server's lock table than for its disk. A run at 8,000 messages/s read 24 million rows of `pullwire_rows` in 1,279 sequential scans,
   which suggested a plan from when the table was empty. That guess was wrong: both came from [the search for a takeover's blockers](../sql-rows.md#the-search-for-blockers-loaded-the-server).
2. **A slow database starts a loop.** Gateways leave a member that "is much slower than the others" from the first second on. Each move is an attach, which slows the database further.
   At 80,000 and 160,000 messages/s, the group confirmed only 30,000 and 17,000.
   Runs at 20,000 and 8,000 messages/s had a p50 of 1.3 and 12 s; a third to a half of the database's CPU time was stolen in those. No load gave a steady state.
3. **Members mostly wait.** Their I/O threads used 0.8 cores in the main job.
4. **Without a database, the tail is one slow machine,** and those runs had no group to move its load.
5. **The gateways' disks come next.** About 21 outboxes shared each disk, which is an artefact of the test. A gateway with an outbox took 609 µs per message, against 148 in memory at four times the rate.

So the order of work is: make the database's cost per commit and per member; stop moving connections for a delay that all members share; then the gateway's syncs.

**A stall that the overload found.** Three of the eight members did not finish `close` within 200 s of the start, and one was still in it a minute and a half later. Its I/O thread was in
`RetrySchedule::take_delayed`, which visited the delayed messages of all connections to take those of one. They are [indexed by connection](../bugs/retry-schedule-index.md) now.

## What the checker saw

The three runs at 8,000 to 40,000 messages/s and the two without a database had no violation. In the main job 3,456,087 messages were `delivered`, and the ledger had 3,456,111 rows, all distinct. The checker could not
match the 419,285 of the member that was still closing, because a member counts its rows after `close`. For the same reason the runs at 80,000 and 160,000 messages/s, in which
members were killed at a time limit, are only partly checked.
