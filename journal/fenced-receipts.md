# Fenced receipts in the receiver

## Problem

Commit ded876b owned sender *names* and fenced only the application's own claims. `consume()` wrote
without an epoch, so a write could arrive after any later event. Everything that made
`src/receiver` hard came from that: horizons, renewals, witnesses, start times in stream ids, the
owner lease and the 300 ms takeover delay. Independent checks still found `rejected` turning into
`delivered`, unflagged repeats with a stopped clock, and eight aggregators on one database fencing
each other (p99 10 s).

## Design

An ownership is (connection key, epoch, random token, incarnation). Every write carries it. The
core never calls the store: it hands `StoreRequest`s to its host, so the simulator runs the same
attach, check, write and drain code as the runtime. The receiver keeps no copy of the store's
verdicts, only which sequences are outstanding; each attach reads what the sender lacks.

## Decisions

**Where the protocol lives.** Option 1: a store interface with `attach`, `commit` and `check`, as
before. Each of five stores (memory, directory, SQLite, PostgreSQL, the user's) would then repeat the
rules for contests, drains and reports. Option 2, chosen: a table of versioned rows, with the rules
written once above it. The cost is a read before each write.

**A restarted sender keeps the epoch if it presents the owner token.** The models raise the epoch
for every new instance. Then a gateway restart fences the `consume()` of each message that the
application holds, and that message comes again: a repeat that ded876b did not have. The outbox now
stores the token. The epoch rises only if the token differs, or if the application holds a message
that the new instance does not list, which is a restored outbox. The queue is dropped either way.

**Flags at a first attach.** Rule H1 flags everything stored when a new token arrives. Applied
literally, the first messages of every new directory outbox are flagged, the README's example
included. The drain record spares planned restarts. For a connection's very first owner the reply
still carries the receiver's uptime, and only older messages are flagged. That is the one use of a
clock in the rule, and it matters only if the outbox was cloned *and* the store was wiped.

**Who checks ownership before a hand-over.** First idea: each shard, for all its connections. With
one FIFO for all shards a `receive` would wait for the slowest shard, and each check would cover
connections with nothing queued. The delivery queue now issues one check for the messages at its
head.

**A call that cannot wait.** `receive_batch(0s)` may not wait for the store, and may not hand over
unflagged without a check. Always flagging makes the flag useless for event loops; never returning
is a livelock. So an empty call starts the check, the descriptor becomes readable when it is done,
and the next call continues the empty one. My first version let any later call use an earlier check.
The author of the simulator's oracle found the hole by reading: a call that *returned* messages
leaves checked ones behind, the application works or the VM pauses, and the next call hands them
over unflagged. A check that precedes a hand-over is now void. A gap of more than 250 ms between the
two calls flags as well, but nothing depends on that clock for the count of unflagged hand-overs.

**No lapse counter in the lease.** The design asks that what was queued when a lease lapsed stays
flagged. I planned a counter, then saw that a sender can only return from another store with that
store's token. The epoch then rises and the queue is dropped, so there is nothing to flag. A
suspension of the host ends the lease until the next attach.

**Drain whenever idle.** An ownership with no sender and no message is drained at the next timer
tick. That replaces a retention time, makes a sender's clean restart at another receiver immediate,
and keeps the receiver's memory independent of the number of starts.

**Contest timeout.** 750 ms at first. Two watches (200 ms each), a round trip and a write must fit,
so an idle owner on a 400 ms path would have lost to a clone, and the two would have alternated.
It is 1,250 ms. It applies only when a killed sender restarts at another receiver of a shared store.

**`close` and blocking calls.** Store calls and `authorize` run on pools whose threads `close` does
not join. A hard deadline would lose the receipts of `consume(); close(0s)`, so the last write gets
one second, and the destructor waits for it without a limit.

## Holes that reading and Spin found before the code ran

- The uptime in the first reply must restart when the store's incarnation changes.
- A kept token promises that the owner remembers every hand-over, so a record that ended during
  the attach must refuse it.
- A verdict that commits between the attach's read and its result must be merged into the reply.
- Ordering streams by their first receipt misses an `outbox_behind`; they follow the sender's list.

## What the independent check found afterwards

**Order across a restart without an outbox.** An unnamed outbox in memory is a new connection at each
start. I revoked the dead predecessor's window, and forgot its complete messages in the delivery
queue; one of 36 audit seeds handed one over after its successor's. The successor's first attach now
drops that queue too. A predecessor that is alive only sends those messages again. I could have
documented the case instead, but `ded876b` kept that order. At two different receivers it needs a
name for the outbox.

## The size of `src/receiver`

The aim was fewer lines than the 4,207 before. It has about 6,000. Eviction, position comparison,
leases and stream receipts left it (about 600 lines, some to `src/store`). Sessions that carry
several connections, attaches inside a session, retries with eviction of delayed messages, reports
as state, drains on request and asynchronous store requests came in. I expected ownership per
connection to be smaller than ownership per name. The rule is, but every step of it now waits for the
store and can be overtaken, and that state has to live somewhere. I made no separate attempt to
shrink it.
