# The PostgreSQL ledger on 15 machines, under power loss, partitions and pauses

## Question

Is every batch in the ledger exactly once, and is every `delivered` in it, when real machines lose
power? Kills on one machine keep the page cache, so they cannot show a missing sync.

## Method

- 15 VMs at MTU 1500: PostgreSQL 15 with default durability (4 cores), two `postgres_aggregator`
  (4 cores each), and 12 one-core machines with five `durable_gateway` each. Each gateway has one
  aggregator as primary and the other as standby. 30 ms round trip and 0.2% loss between gateways
  and aggregators. Batches of 2 to 32 KiB.
- A power loss kills the programs and drops what was not synced. Faults were drawn at random, one
  at a time, 2.5 s (run 1) or 5 s apart on average, and lasted 1 to 7 s.
- The ledger has no unique constraint, so a duplicate would show. Each gateway's printed outcomes
  were kept on a disk that loses nothing. Afterwards each gateway's ledger rows were compared with
  1 to N and with its `delivered` lines, and every payload was recomputed in SQL.

| Run | Offered | Power losses | Partitions | Pauses | Ledger rows | Duplicate, missing or wrong | Changes of owner |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | 1,200/s | 13, of single machines, 3 of the database | 21 | 7 | 312,000 of 312,000 | 0 | 393 |
| 2 | 3,000/s | 9: all 15 at once, the database with both aggregators, the database | 4 | 6 | **stalled at 218,170** | 0 of those `delivered` | 471 |
| 3: run 2's schedule after the fix | 3,000/s | 9 | 4 | 6 | 540,000 of 540,000 | 0 | 482 |
| control: `fsync = off` | 600/s | 1 | 0 | 0 | 2,384 | about 20 `delivered` missing for each of the 10 gateways examined | 0 |

In runs 1 and 3 every outcome was `delivered`, and nobody reported `receipts_lost` or
`outbox_behind`. The control shows that the power loss and the check both work, and that the library
notices: the aggregators got `receipts_lost` 60 times, once per gateway, and the gateways waited.

Runs 2 and 3 were overloaded. With all gateways on one aggregator the backlog drained at 1,750
batches/s (30 MB/s); the example uses one connection and one transaction at a time. Nothing moves
a sender back from its standby, so after a few faults most share one aggregator.

## The stall

Run 2 stopped for good after its last fault, a one-way partition from the database to the
aggregators. The aggregator's own TCP timeout closed its connection in the middle of a transaction,
and the server never learned. That backend kept its uncommitted receipts, and every new claim of
the same messages waited for it, as it must for a commit in doubt. PostgreSQL's default is to probe
a silent client after two hours.

I had set server-side keepalives on the store's connections, and takeover terminates blockers. This
was the application's connection, and no takeover. `claim_receipts` now sets the server's keepalive
and `tcp_user_timeout` for its transaction, so an application cannot forget to.

## Found on one machine

`scenarios/extra/standby.toml` reported two unflagged repeats. They were the lab's: it stamped each
message as the application got to it, and the pause fell inside a batch. Reading that path turned up
a real one. A batch used one reading of the clock for all its lease checks, but a store read in the
middle can block for seconds, during which the standby takes the rest. The lease is now checked
again just before `receive_batch` returns (`TakeoverDuringAStoreReadFlagsTheWholeBatch`). A pause
can still fall after that check; only the claim in the transaction closes this.

## Second series, after the protocol changes

The first series predates wire versions 2 and 3, and its check was a few queries outside the
repository. The check is now `examples/ledger/check_ledger.py`; `tests/ledger` plants each of its six
kinds of violation. The machines and links were as above. Each gateway machine checked its own five
senders, and the table's total row count showed that there was no other sender.

| Seed | Commit | Offered | Variation | Power losses (of all 15) | Partitions (one-way) | Pauses | Drains | Changes of owner | Rows | Violations |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | be3fbb3, wire version 2 | 1,200/s | | 11 (4) | 7 (5) | 11 | 1 | 517 | 180,000 | 0 |
| 2 | c9b2733 | 1,800/s | a partition lasts until the next one or a heal, so faults overlap; 5 database restarts | 8 (3) | 15 (14) | 2 | 6 | 703 | 300,000 | 0 |
| 3 | 6394100 | 1,200/s | 400 disk operations/s; 0.5% duplicated, 0.5% reordered | 16 (4) | 8 (5) | 6 | 4 | 732 | 240,000 | 0 |
| 4 | ebb9fb1 | 3,000/s | overload | 12 (4) | 10 (4) | 7 | 2 | 822 | 480,000 | 0 |
| 5 | efdc072 | 1,200/s | | 18 (3) | 11 (10) | 5 | 5 | 1,011 | 240,000 | 0 |
| 6 | 47f6817 | 1,200/s | | 13 (3) | 11 (6) | 5 | 2 | not read | 180,000 | 0 |
| control | c9b2733 | 1,200/s | `fsync = off`, with a checkpoint and `sync` 4 s before the power loss | 1 (1) | 0 | 0 | 0 | | 6,724 | 84 or 85 `delivered` missing for each of 60 gateways |

These are all the fault runs of the series. None stalled. In runs 1 to 6, no gateway reported
`receipts_lost` or `outbox_behind`; in the control, the aggregators reported `receipts_lost` 60 times. A sync on these disks takes under a
millisecond, so few power losses fall inside one; run 3 slows the disks for that reason.

Random faults rarely break a connection during `COMMIT`. On one machine, a relay cut 40% of the
application's connections right after forwarding `COMMIT`, and a deferred trigger delayed some commits
by up to 0.4 s: 105 cuts under `READ COMMITTED` and 74 under `SERIALIZABLE`, 3,000 rows each, no
violation.

The runs found nothing. Reading found the faults: the one in [sql-fencing.md](../sql-fencing.md), and
these in the example.

- **The gateway ignored `outbox_behind`.** With an outbox restored from batch 10 after batch 20, it put
  batches 11 to 20 into the ledger twice, as new messages. It now sends nothing new before its first
  attach, and continues after the last settled tag. Stopping with an error was the alternative, but the
  event recurs at every start, so the operator would need another argument to get past it. The price
  is that a gateway which starts without a network stores nothing, so runs 2 to 4 do not cover that;
  run 1 does. A batch that the aggregator holds unsettled at that attach is in no list, and only a
  unique key in the table stops its repeat.
- It acknowledged an outcome whose line it had failed to write.
- The aggregator's `INSERT` named no columns, and its `receipts_lost` line omitted the ranges.

## Why the aggregator stored only 1,750 batches/s

My guess was the claim, with one statement per message. 200 samples of `pg_stat_activity` for the
application's connection, at 1,700 batches/s, said otherwise:

| The server was | Share |
| --- | --- |
| waiting for the rest of the `INSERT`'s parameters | 52% |
| executing that `INSERT`, which compresses the payloads | 24% |
| waiting for the next statement | 16% |
| executing the claims | 7% |
| committing | 3% |

The server cannot start a statement before its last parameter, 4 MB later. Binary `COPY` lets transfer
and storage overlap. Three alternating runs each, in batches/s:

| | `INSERT` | `COPY` | `COPY`, column compressed with lz4 |
| --- | --- | --- | --- |
| 15 machines, 6 s each | 1,834, 1,834, 1,920 | 2,261, 1,920, 1,962 | 2,432, 2,133, 2,858 |
| one machine shared with other work, 3 s each | 4,589, 4,399, 3,738 | 5,508, 5,678, 6,351 | 13,541, 8,919, 9,643 |

`COPY` stays: 10% and 38%. lz4 stays out of the example, because a server may be built without it and
its gain comes from payloads that consist of dots. Between the machines, plain TCP moved 98 MB/s from
the aggregator to the database. If the two directions share that, as their common tunnel process
suggests, the ceiling is 2,800 batches/s. Several connections would overlap more, but would commit a
sender's batches out of order, and I did not try them.

## One outbox per machine

`pullwire-outbox-benchmark` with one gateway of `peak-durable.toml`, on 12 one-core VMs at once, each with
its own virtual disk (0.21 to 0.41 ms for a synced 4 KiB write). The range of the latency that the two
outbox commits add, over the machines:

| Messages/s | p50 | p99 | p99 through a loop device |
| --- | --- | --- | --- |
| 67, for 30 s | 1.0 to 1.8 ms | 2.2 to 6.0 ms | 2.2 to 13.1 ms |
| 670, for 15 s | 0.6 to 1.1 ms | 2.0 to 5.5 ms | 2.1 to 4.2 ms |
