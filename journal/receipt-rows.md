# A receipt store is a table of versioned rows

## Problem

Receipt writes were not fenced, and a store kept a list of receipts for each sender name. Eviction,
horizons, renewals and witnesses all existed to bound that list while a former owner could still write to
it. Each store also had its own copy of the attach logic. The new rules (attach numbers, contests, drain
records, reports, the watermark comparison) would have had to be written in four stores, in C and in Python,
and again by each user with a store of their own.

## The interface

| Option | Why not, or why |
| --- | --- |
| The four requests as virtual methods | About 900 lines of rules in every store. A user cannot get them right. |
| Typed rows: connections and streams, with a query for the latest streams and one for pending reports | The first sketch. It needs four row types and three indexes in each store and in each binding, and a fifth for migration. Every new rule changes the public interface. |
| Point reads only, with the latest streams listed in one row | The smallest, but parallel unnamed outboxes of one sender would all write that row, and a conflict would fail an application's claim. |
| **An ordered table of (key, version, value): lock, read, list, write, commit** | Chosen. The in-memory store has 130 lines, and the Python store in the tests 45. |

The price is that an operator cannot read the SQL rows; `pullwire inspect` reads only directories.

`read_rows` first returned one row for each key, in order. Writing the C and Python stores showed that every
SQL implementation would then need the same matching loop, so it returns the existing rows in any order.

Locks alone are not enough: two outboxes of one sender hold different connection locks, and a row that does
not exist cannot be locked. So each write also names the version that it replaces.

## When a stream gets its row

1. *With its first receipt, numbered in that order.* The Spin model found the hole: a message of stream A is
   held, stream B gets a receipt first, and a backup that has only A is not seen to be behind.
2. *Indexes planned in the connection row at the attach.* That closed it, but a copy of an outbox under another
   name could still own the same streams through another connection row.
3. **At the attach that lists it.** The row has the index and the outbox name from then on, so the second name
   is refused. A write that finds no row is fenced, which also catches a lookup that a damaged index misled.
   Only the *index row* waits for the first verdict, so a crash loop does not push the evidence for
   `outbox_behind` out of the latest eight.

## What is still bounded

Rejections have reasons, and a peer can cause them without the application, by announcing oversized messages.
Moving old ones to rows of their own would give a backup every true outcome, but the in-memory store would
then grow without limit. A stream keeps its latest 128 confirmed rejections, as before.

A tombstone needed no flag: a purge replaces a stream's runs by one `forgotten` run.

Frozen horizons apply to ids with a start time at or below theirs, and ids without a start time count as 0.
New ids without a time would all have been suspects, so they carry a marker of their own.

## The in-memory store's speed

`pullwire-receipt-benchmark writes memory`: one message in each write, 30 writes in a call, building the
operations included. Three alternating runs on a 32-core VM with a load average of 62.

| | 1 thread, µs for each write | 4 threads, µs (CPU µs) |
| --- | --- | --- |
| Through the public interface, one mutex | 2.50, 2.25, 2.17 | 2.84, 3.11, 3.14 (2.8 to 3.0) |
| Decoded rows updated in place, 32 stripes | 0.38, 0.62, 0.35 | 0.37, 0.38, 0.41 (0.6 to 0.7) |

I had guessed 1 to 2 µs for the first, and thought it acceptable; the lead's profile of small messages showed
that it capped a receiver near 400,000 messages/s on any number of threads. The time was spread over about 20
allocations, five tree lookups and two decodings, so a hash table or reused buffers alone could not have reached
0.5 µs, and I did not try them. The cache runs the same `apply_write` on rows that stay decoded. The two halves
were not measured apart. Four threads gain no throughput over one in this loop, which does nothing else: they
share the stripes' cache lines. Stripes by I/O thread would be the next step.
