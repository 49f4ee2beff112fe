# Backups that are older than the kept streams

## Problem

A receiver kept 64 finished streams of a name. A restored backup of an older one looked like a stream
that had never been delivered, so its messages took effect again, even inside a transaction. Memory per
name must stay bounded, and a stream that really was never delivered must still get through.

## Options

| Option | Why not |
| --- | --- |
| A tombstone for every stream | Exact, but a sender that restarts in a loop grows it without bound. |
| A Bloom filter of evicted ids | A fenced receiver may still write, and would replace bits that its successor has set. Receipts merge only as ranges. |
| A start time in the stream id, and a horizon in time | Safe with any clock, but existing ids are random and would saturate it, and the core has no wall clock. |
| An outbox identity in the stream id | Helps a wiped outbox, not a restored one. |
| A horizon in sequence numbers alone, with 64 streams | Sequences continue across streams, so evicted ones are simply the low ones. But a wiped outbox starts at 0 again, and every name would have a horizon within months. |

## Decision

The sequence horizon, behind 1,024 kept streams. Streams beyond the latest 64 are merged into one or two
receipts each, so 1,024 of them are fewer rows than 64 unmerged ones (up to 128 each) could be. The
horizon is a reserved receipt, so no store's format or interface changes, and a stale writer cannot lower
it: a compaction replaces only receipts that end at or below its own.

A message is answered as `forgotten` only if it lies below the horizon, and its stream has no real
verdict there. Two details came from trying to break that rule:

- Two backups of the same run, restored one after the other. The first makes the stream known again, and
  the second has more pending messages. Hence "no real verdict" instead of "unknown stream".
- The *current* stream of a wiped outbox is below the horizon too, and must never be taken for a duplicate.
  But a running sender's stream can be evicted while it is cut off, if another sender of its name restarts
  1,024 times. The horizon therefore also has the highest evicted stream index, and the sender echoes a
  lower bound on its own index from its first attach.

What remains: after more than 1,024 starts, a wiped or restored outbox that restarts before its first
receipt hears `unknown` for what it recovered. That loses no truth, but the application must resubmit.
A sender that has never been attached has no index to echo, so its stream always counts as new; a copy
of it would have to start 1,024 times in that state to cause a second effect.

Simulated worlds keep 32 streams half of the time. They showed two more effects, both of which need that
many starts: a store copied from another receiver brings its horizon along (125284, 138202), and an attach
that was delayed past its streams' eviction causes a needless `receipts_lost` or `outbox_behind` (224089,
375680). The oracle allows these for a name with more starts than kept streams.
