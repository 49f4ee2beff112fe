# The receipt log

## Problem

A consumer's commit locked, read and rewrote one row for each connection of its batch. At 40,000 messages/s that cost PostgreSQL 26 µs and 299 bytes of WAL for each message, of
which the ledger's own row was 2 µs and 94 bytes. A group of eight [confirmed 98,000 of 320,000 messages/s](measurements/where-the-time-goes.md). A prototype showed that one
appended row for each commit can be both the receipt and the fence. [The rules](../docs/contributors/receipt-log.md) keep that idea and change most of the rest.

## Decisions

| Question | Options | Choice |
| --- | --- | --- |
| Where are the checkouts? | The prototype had a table of them, and recalled inside `lock_rows`. An attach also reads streams that it does not lock, so it needed a second key for all unnamed outboxes, and still read stale rows when an outbox got a name. | A field of the stream row. Whoever reads the row sees that it is incomplete, and `RowCache` completes it. No caller changed. |
| Where are the entries? | A table of their own needs a new grant. A publication or a script that lists the tables would omit it, and a restore could bring back rows without their log, or the reverse. | In `pullwire_rows`, whose primary key is already a key and a number. |
| How does a recall commit? | In the taker's transaction, all takers of a dead member would queue on its two logs, and a frozen taker would stop a healthy worker. The prototype used a second connection, which a bounded pool cannot promise. | On the taker's own connection, which then locks again. It costs a second read of the attach's rows. |
| Does the append run before `apply`? | Always: no promise changes, but the worker is idle in a transaction for most of its time, so a frozen member always costs `takeover_timeout`. Never: a slow `apply` runs twice for each recall, and steady recalls can starve it. | With the first statement of `apply`, except after a checkout or a recent recall. |
| Does the append go first or last? | Last, a recall would never wait. But nothing could then find and terminate a frozen worker that holds locks on the ledger. | First. A takeover now waits for the worker's transaction even if the batch has no message of that connection. |
| Does an append pass unrelated recalls? | It would have to read them, which takes predicate locks, and return them from the middle of a pipeline. | Not built. The first recall costs one `apply`, and later ones within a second cost only round trips. A run with a kill and a pause among four members had 93. |
| What does a restart of the database cost? | The prototype never folded a dead log, so each attach and each checkout recalled it and read all of it. | The worker retires its log in one fold. The checkouts that point to it are then void, and need no recall. Each stream's row is still written at its attach and at its next checkout. |
| Who deletes a dead worker's log? | A session lock shows a killed worker, but not a frozen one. | Any worker, once the log's row has not changed for a minute. A mistake only costs the owner a new log. |

Claims at SERIALIZABLE had their own statements and a queue of locks. A claim now reads nothing in the application's transaction, so both are deleted.

## Faults of the prototype

The Spin model reproduces the first three when their safeguards are removed.

1. A recall chose the index after the last entry and then inserted it. If a fold had deleted that index meanwhile, the recall landed behind the worker and fenced nothing.
2. An append checked its predecessor first. With the deletion of dead logs, the whole log can vanish between that check and the insertion.
3. Any entry counted as the predecessor. After a revert of the database's virtual machine, a recall could take the place of a lost entry.
4. A batch checked out only its missing connections. With steady withdrawals on two of them, each checkout could be undone during the next. All are locked now.

**One run of 4,800 connections never ended.** It was not repeated, so these causes come from reading the code. An attach kept its row locks, and was idle in its transaction, while a second connection
recalled each of up to 16 dead logs and the client decoded them. After 200 ms of that, another member's attach terminated it, and gateways try the next member after 0.5 s. Each
waiting attach also [loaded the server](sql-rows.md#the-search-for-blockers-loaded-the-server). That build moreover had the [quadratic `close`](bugs/retry-schedule-index.md), which alone kept members from ending in another run.

## Measurements

`benchmarks/receipt_share.py` runs the workers' real transactions without gateways: 600 connections and two workers for each member, and a ledger of five integers with a primary key.

| One member, 40,000 messages/s, a host with a load of 40 to 70, two runs of 10 s | Server CPU without receipts; with them, µs | WAL, bytes |
| --- | --- | --- |
| With the guard that keeps `apply` from ending its transaction | 12.5, 9.3; 17.1, 16.8 | 210; 230 |
| Without it, if all statements are data statements | 11.2, 6.9; 13.4, 10.9 | 210; 230 |

The guard is six statements for each commit. In a tight loop an append took 23 µs, of which the catalog query of the incarnation was 5; the table's path replaces that query.
A plain `SELECT` of the predecessor would save 7 µs more, but is wrong above READ COMMITTED. The folds took 0.35 µs for each message.

**An open snapshot.** Two servers ran side by side for six minutes at 20,000 messages/s, one with a snapshot open throughout. The p99 was 10.8 ms with it and 11.2 ms without, and the CPU time 18.6 and 18.2 µs.
That is one run on the same loaded host.

**Faults on real sockets.** Four members with 100 gateways and 6,000 messages/s had no violation under a kill and a pause of a member, a crash of the database and a promotion of its synchronous replica. The run was invalid
by a generator lateness of 15 ms. The worst seconds had a p99 of 138 and 132 ms for the members. The database was away for 727 and 398 ms, and those had 1,032 and 1,309 ms.

### On 32 quiet cores

Three runs at `47107c1f`, which also has the array inserts, the kept plans and the hand-over without a store request. The server's data was on the host's disk, with `fsync` on.

| `receipt_share.py` | Without receipts: µs; p50/p99, ms | With the log | Share of the CPU | Share of the WAL |
| --- | --- | --- | --- | --- |
| 8 members, 320,000 rows/s for 12 s | 9.8, 11.3, 10.8; 3.1/13 to 15 | 12.3, 13.5, 13.0; 3.2/29 to 45 | 20%, 17%, 17% | 9% |
| 1 member, 40,000 rows/s for 8 s | 7.4, 7.5, 7.7; 2.2/4.0 | 10.4, 9.7, 9.8; 2.4/4.4 to 5.0 | 29%, 23%, 21% | 9% |

Every run kept up with its rate. The higher p99 of eight members [comes from the start](measurements/ledger-tail.md), at which 4,800 streams are checked out. These shares omit the receivers' ownership checks.

| `peak-ledger`, alternating, all valid and without violations | p50, ms | p99, ms | Worst second's p99, ms |
| --- | --- | --- | --- |
| `639a5f2` | 122, 122, 114 | 433, 1,059, 338 | 641, 1,207, 644 |
| `47107c1f` | 30.0, 30.7, 31.3 | 69, 79, 120 | 79, 135, 179 |

The targets of 30 and 70 ms held in one run of three. The p99 rose with the time that the host stole, which was 0.2, 1.0 and 1.7 s. [The gateways nearly fill their CPUs](measurements/ledger-tail.md).

## A fault of this design

A recall replays into the cached row and creates no page, so that the attach which caused it can read everything. That left more replies in a row than any write had left before. The next attach
moved them to pages without writing the row, and every later attach then failed on the existing page. Two sweeps of the fault simulator found it in about one seed of a thousand; a first sweep of 500 seeds had not.
`RepliesOutlastARecallAndSeveralAttaches` covers it.

## Found by an independent tester

The tester, a model, ran groups of real processes under faults of the members, the gateways and PostgreSQL. It found no repeated, missing or reordered row.

| Fault | Cause and fix |
| --- | --- |
| After a member and a gateway with an outbox in memory were killed together, a stream's row kept 1.9 MB of replies that the sender already had. | Only a fold dropped replies, and a lost stream gets no further one. A recall now drops them too; that row then had 49 KB. |
| With a frozen database, `close` with a timeout of 2 s took 12 to 19 s, against 2 s in release 0.2.0. | Each worker waited for its fold and its retirement. It now waits only until the deadline, and the destructor joins that thread. It takes 2 to 3 s. |
