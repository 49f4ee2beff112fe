# What an attach costs the database

## Problem

A start, a restart of the database or a dead member brings up to 4,800 attaches. In a run on one host, just the verification of the schema in 3,800 transactions took ten times as much of the server's time as the ledger's rows.

`pullwire-attach-benchmark` measures the server's CPU time for each connection, in µs. Each cell is one run on a loaded host, before and after [recalls stopped repeating batches](bugs/recall-repeats-batch.md).
That change does not touch the attaches, so their differences show the noise.

| Connections in a transaction | 1 | 16 | 256 |
| --- | --- | --- | --- |
| First attach | 2,267; 1,853 | 171; 155 | 48; 52 |
| Drain, and the worker's next commit | 6,874; 4,149 | 392; 245 | 70; 59 |
| Attach after a drain | 1,644; 1,636 | 155; 152 | 40; 41 |
| Checkout, and its commit | 2,841; 1,266 | 137; 157 | 48; 57 |
| Takeover without a drain | 4,111; 3,679 | 195; 248 | 55; 56 |

So a transaction costs as much as 35 attaches in it. All 4,800 would take 0.25 s in full transactions, and 8 s one by one. Each shard started a transaction as soon as its previous one had ended, and 32 shards kept them nearly empty.

## Decision

With a shared store, a shard starts one transaction every 50 ms, after a burst of eight. A full one does not wait. The 32 shards of the main job then spend at most about one core of the server on the fixed costs.
A single attach and a short failover stay within the burst.

| Option | Result |
| --- | --- |
| The interval, alone | 200 attaches that arrive over 0.3 s took 199 transactions at a start and 144 after a restart of the store. They now take the burst and one for each 50 ms (`AttachBatch`). |
| The same in a simulated group of four with 150 gateways, a dead member and a restart of the database | No gain and no loss: 5.10 s of the database's CPU instead of 5.13 s, and a worst second of 1,407 ms instead of 1,413 ms. |
| A pause that is a multiple of the previous transaction's time | Not built. That time includes the wait for a frozen owner, so the pause would delay the rest of that failover. |
| Verifying the schema once for each incarnation | Not built. It is 1.0 of the 1.6 ms, but a restore can begin without changing the incarnation. |
| A plain query for the common case of that verification | 0.3 ms instead of 1.0 ms by itself. Not built: it costs a round trip and repeats the rules. Leaving out only the rare case saved 0.15 ms. |

A move by itself still costs about 7 ms, because moves seldom share a transaction. Their admission bounds that.

## The database as the limit

`pullwire-log-benchmark` ran the transactions of eight members for 4 s, with an indexed ledger, a server on one CPU and its data in memory. The times include 4,800 attaches and checkouts. It has no gateways and no ownership checks.

| Offered, rows/s | Committed, rows/s | Server CPU for each row, µs |
| --- | --- | --- |
| 80,000 | 63,000 | 16.1 |
| 144,000 | 90,000 | 11.3 |
| 200,000 | 96,000 and 98,000 | 10.5 and 10.4 |
| 320,000 | 100,000 | 10.1 |
| 200,000, without receipts | 125,000 | 8.2 |

A backlog fills the batches, so the commits alone get cheaper past the capacity. What lowered the goodput was the work around them: repeated batches, attaches and [reads of the logs](bugs/receipt-log-reads-unbounded.md).

## A wrong guess: the dip in second 10

Every full-size run dipped in its tenth second, and the folds, the collection of dead logs and the gateways' reports were suspects. A run on 37 machines without moves and without changes of the lanes' width had all of those, and no dip.
