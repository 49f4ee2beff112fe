# The transactional consumer

## Problem

The ledger example needed 210 lines for its loop, and one row that failed a constraint stopped every gateway: the
whole batch was released, and came back with that row in it.

## Decisions

**Split a failed batch in halves.** Savepoints would isolate a row in one pass, but cost a subtransaction for each
message in the case without failures, and need a function that applies one message at a time. A message that has
failed alone is remembered, so its retries cost one transaction and not a search.

**One thread receives, and only it releases.** With a queue for each worker, a message behind a failing one may
already have been received. Options for keeping the order:

| Option | Verdict |
| --- | --- |
| Hold the later messages until the failed one returns | It may never return: it can be rejected by the delivery limit, or turn out to be committed. |
| Release all that was received before the failure, by counting receives | Under steady traffic some message is always in flight, so the releases never end. On paper. |
| **The receiving thread releases the failed message and all that is queued behind it, between two receives** | Chosen. A release is up to 20 ms late. |

**An outage holds the messages.** Releasing them would raise their delivery counts and read a store that is down.
Only a failure after the claims splits a batch, so a message that breaks the connection each time is still isolated.

**The error's class decides only the counting.** If it also decided the splitting, an application that returns
`storage` for everything would bring the stall back. A missing table or privilege counts as the database's fault;
otherwise one wrong `GRANT` would reject every message.

**A rejection rolls back and runs the batch again.** The receipts are claimed before the function runs. This costs a
second transaction only when something is rejected, and a rejected message cannot leave a row.

**Receipts are written first, and `COMMIT` must really commit.** If they were sent last, a function that rolls
back would have them committed by themselves.

Statements are queued, so a batch takes two round trips: begin, lock and read; then receipts, rows and commit.

## Measurements

All on one 32-core VM that other jobs oversubscribed (load average 55 to 90), PostgreSQL 15 with `fsync` on.

**The receive count.** `peak-ledger.toml` with `--direct`, 1 to 2 KiB messages and in-memory outboxes, 40,000
messages/s offered, one run each. The server's two processes were 30% busy, which pointed away from the database: each
receive waits for one ownership check, and took at most one batch.

| Messages for each receive | Applied/s | p99, ms |
| --- | --- | --- |
| 512 | 30,745 | 2,482 |
| 8,192 | 39,704 | 433 |

The profile of the aggregator was then flat, with a quarter in the kernel's wake-ups. A claim is an ownership check too,
so the consumer could skip the receiver's; that would save one round trip, and is not built.

**Eight aggregators** (`benchmarks/receipts.py shared`, 10 s, alternating). No run had a disconnect. The released
version had a p99 of 10 s and 70 disconnects with one database.

| p99, ms | | | |
| --- | --- | --- | --- |
| One database | 19.0 | 21.0 | 18.6 |
| Eight databases | 21.3 | 18.3 | 21.6 |

**One row that always fails** (`failing-row`, 12 or 15 s, alternating), with 99 messages behind it. The p99 of 20 other
gateways, in ms:

| | | | | | | | | | | Median |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Without | 28.6 | 33.5 | 27.4 | 16.6 | 25.0 | 23.9 | 31.6 | 14.4 | 29.9 | 27.4 |
| With | 32.4 | 32.0 | 35.0 | 22.5 | 26.9 | 24.3 | 17.9 | 33.0 | 29.6 | 29.6 |

The medians differ by 8% and the means by 10%, but runs of one variant differ by a factor of two, so this does not
establish the goal of 10%. The retries (`retry-cpu`, the process and the server together) took 0.4% of a core over 30 s,
and 1.0% and 0.7% over 20 s. Nearly all of those 20 to 22 retries fall into the first ten seconds; later there is one
every 5 s. Each one also takes and releases the messages behind it.
