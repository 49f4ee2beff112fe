# Flagging repeats without the sender's word

## Problem

A receiver learned of possible repeats from its sender only: a flag on each message, and a lease that
ran from the sender's last packet. Both assume that one sender process knows where its messages have
been. The simulator's oracle and the audit exempted three cases in which it does not:

1. A copy of the outbox gives a message to an *earlier* process, which crashes. The original then sends
   it unflagged, at its first attach or after a drain.
2. A copy, or a second sender of the name, talks to a standby while the original keeps the primary's
   lease alive. The primary hands over what the standby already has.
3. `addresses` lead to two running receivers. The sender declared no standby, so there was no lease.

Only the process that accepted a message ever sends it unflagged; every copy recovers it and flags it.
So the question is when that one transmission may be handed over without the flag.

## Earlier processes: options

| Option | Verdict |
| --- | --- |
| Flag all that was stored before the receiver owned the name | Complete, and needs no store. But it flags the whole backlog across a planned restart. |
| A marker in the store for each stream that a copy has attached | Flags nothing without a copy. It costs a sync in every attach after a gateway's restart, needs its own eviction, and a wiped or in-memory store loses it, so the first rule is needed anyway. |
| A token that a drain writes and the next start consumes | Needs a new record in every store, and a write during shutdown. |
| **The first rule, except when the epoch is exactly one above that of a drained receiver** | Chosen. The epoch already counts owners. |

The reply carries a duration, not a time, and the sender subtracts it from the reply's arrival, so
network delay only flags more. Local stores had a constant epoch; it now counts the receivers that have
used the store, as one reserved receipt written at the first attach. An epoch for each name would have
put 600 syncs into a restart.

The earlier design rejected the first rule because it flags the messages of a gateway that starts before
its aggregator. It does, and `RestartTest.SenderRecoversMessagesAndUnacknowledgedOutcomes` now expects
that. In exchange a reconnect to the same process no longer flags what was never transmitted.

**What cannot be closed.** Drain, cut the sender off, let a copy deliver to a new process, restore the
store to its state at the drain, start again. No byte at either end differs from a planned restart. So
either planned restarts are flagged or this repeat is not; I kept the unflagged restart, and the manual
says so. The oracle has no exemption for it, as random schedules have not produced it.

## Later processes: a lease from the store

The old owner must find out by itself, so it polls the store, and the new owner waits for longer than a
poll is valid (250 and 300 ms). Reading each active sender that often would be one query per message
with 10,000 gateways. `count_takeovers` is one query for all names:
`SUM(epoch) - COUNT(owner = me)` changes with every foreign attach and with none of the receiver's own,
and needs no new column. Only when it changes is each sender read again, at its next hand-over.

The sender's lease stays, for receivers with different stores, but only flags. Its quiet time now applies
only when the store changes, which removed the 500 ms wait before the first attach.

## What went wrong on the way

- Handing over a message of an older epoch after the name came back, as before, ignores the delay of the
  new takeover. Such messages are now dropped, and the name's other sessions end when the epoch changes.
- Two senders of one name at two receivers would each fence the other within its 300 ms, for ever. A
  sender now backs off, up to 6.4 s, when short sessions end as `fenced`.
- With the exemptions gone, seed 5677 failed as "handed over again although the store has its receipt".
  It was flagged and correct: `consume()` has no epoch check, so a fenced receiver confirmed the message
  to one copy after the standby had read the receipts for the other. The oracle now allows a *flagged*
  repeat when the receipt, written without a transaction, came after that attach. Four more seeds showed
  that a drain or a restarted sender does the same without a copy, and 68413 that a later attach does
  not clear a message that is already queued. Reading the store for every flagged message would close
  this, at one query per message of a takeover's backlog.
- A second sender of the name exposed an older bug (150896, 269544, 275278). Its attach read a receipt that
  the application had committed for the first, so the settlement looked like a duplicate and that
  outcome was never sent.
- Worlds with two receivers behind `addresses` found two stalls; see `stalls.md`.

In the Spin model, the flags after a reconnect and after a recovery became redundant with the new rule,
so I expected their mutants to survive. They still matter for an outbox in memory, and run with
`-DWITHOUT_COPIES`.

With the copy in the model, two faults give 33.8 and 39.9 million states (`consume()` and transactions;
5 minutes each, compiled with `-O2`), and no error.

## A lost report

The audit found that a sender could miss `receipts_lost`: the receiver wrote the ranges back once its
application had acknowledged, the sender lost the reply, and the standby saw no gap. The oracle had an
exemption for exactly this. The write now waits for the sender's first status too.

## Stalls of the application's thread

A lease that ended between the queue and the return of `receive` flagged the batch, so a throttled
process would have seen flags without any second receiver. `receive` now asks the store once more and
flags only if an owner has changed.

## The drain exemption is gone

"What cannot be closed" was a choice between flags after a planned restart and one unflagged repeat, and I had
chosen wrongly. A needless flag costs a lookup; a missing one can pay twice. A planned restart still hands nothing
over twice, and an outbox in memory, which has no copies, is still not flagged.

| Alternative | Why not |
| --- | --- |
| Trust a drain for 30 s only | Makes the history unlikely, and leaves the exception in the manual. |
| A copy waits some seconds before it sends recovered messages | Sound, but every restart of a gateway pays those seconds. |
| A receiver holds recovered messages for some seconds after a drain | Needs a record in the store, which an older backup lacks. |

The reply's epoch and one Spin mutant went with it. With the fault added to the random schedules, 4 of 6,000 seeds
repeat unflagged on the old code.

## A message that overtook a discarded one

The audit found this by reading, and reproduced it on the public API. The delivery queue raised the sender's
generation when it discarded a message, but the shard heard of the discard only when the whole `receive` call
ended. If that call then waited for the store, a new session took the new generation, skipped the discarded message
as "handed over", and its next message came first. The simulator cannot produce it, as its store calls are atomic.
Returning discards sooner only narrows the window, and raising the generation only in the shard fails when two
threads return theirs out of order. The queue now counts discards that the shard has not seen, and discards
everything of that sender while the count is not 0.
