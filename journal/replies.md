# Replies

The only way to return a settlement reference was to reject the batch. A reply must commit with its verdict, survive
until the outbox has it, and then leave the store.

## Where a reply is stored

| Option | Judgement |
| --- | --- |
| In the verdict run, like a rejection | Not built. Runs stop merging, and each write repeats all unconfirmed replies: up to 64 MiB behind one held message. |
| A row or an SQL table entry per reply | Not built. In PostgreSQL that is two insertions and two deletions per message, and a table of its own would not serve an application's own store. |
| In the stream's row up to 1.5 KiB, then in a page that is written once | Chosen. A light sender adds no row, and a write repeats at most 1.5 KiB and the list of pages. It needs only `ReceiptTransaction`, so every store has it. |

The next write of the stream, or the next first attach, drops what lies below the sender's completed sequence. An idle
stream therefore keeps its last replies. The row remembers one range around all dropped replies, so `reply_dropped` can
also be set for a message that had none.

A reply exists as soon as the application gives it, so `memory_budget` could hold it only by reserving 1 KiB for every
message. Instead, unacknowledged replies count toward the sender name's entry limit, which narrows its window at 1 MB.

## A reply of 1 KiB in a packet of 1,200 bytes

Beside a window, acks and a detach frame it would never fit. The further packets of a control round now carry only outcomes.

## The consumer: one write or two

The consumer claims receipts before `apply`, and learns the replies in it. The first version delayed the claim's row writes
until after `apply`, so that replies cost no statement. `AnIgnoredErrorOrARollbackIsNoCommit` refuted it: after a `ROLLBACK`
in `apply`, the delayed writes committed by themselves, and the sender heard `delivered` for a row that did not exist. So
`store_replies` reads the rows again, checks the claims and writes a second time.

That is expensive. In three alternating runs of 10 s on an idle 32-core machine, `peak-ledger` had a p99 of 142, 86 and 85 ms
without replies. With them it had 7.1, 6.7 and 6.5 s: the aggregator no longer kept up with 40,000 messages/s. Every reply was
right. The likely cause is the two more round trips and the second write on each of only two workers; no profile was
taken, and page writes were not ruled out. Not tried: more workers, and the delayed write behind a savepoint, whose release
fails after a rollback but which leaves a `COMMIT` in `apply` without its receipts.

## A reply that was dropped too early

Seeds 526228 and 541426 got `reply_dropped` without a restored outbox. An attach also confirms outcomes that the outbox has not
synced, and the receiver raised each status's completed sequence to that value. It now drops only below the status's own.

## The name

An overload `consume(reply)` broke `&Message::consume` in an existing program, so C++ has `consume_with_reply`.
