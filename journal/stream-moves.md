# The receipt store records each move to a new stream

A reverted sender gives messages new ids only through a move that the store has recorded, and every other copy of its outbox repeats that move or reports `unknown`.

This page supersedes three limits of [fingerprints](fingerprints.md).

## The problem

A reverted sender *moves* the messages that provably never arrived to a new stream. A second rollback returns it to a state from before the move. It then decided again, from
what the receiver showed by then, and a message took effect under two ids. The oracle exempted that case, and 2 of 4,000 revert histories failed even so.

## Options

| Option | Result |
| --- | --- |
| The new id depends on the message alone | Not built. The evidence can vanish: if the receiver only held the discarded messages and restarts, the second copy sees no revert and uses the *old* id. |
| No message moves | Not built. Every message between a revert and the next attach would be `unknown`. |
| The reply shows the fingerprints of related streams | Not built. Once a moved message is confirmed, the sender cannot show that the former stream's later messages are foreign. |
| The store accepts a move in an attach of its own, before the sender makes it | Not built. A restore of the store loses the record, so the sender must repeat it anyway. |
| **The sender moves at once, and each attach repeats the move while it has a pending message** | Chosen. It needs no further round trip. |

## The rule

1. A move is a stream, a sequence and that message's fingerprint. These determine the new stream's id.
2. The row of the former stream takes a move only if the connection's last attach is still the one whose reply caused the move. Otherwise a copy may have sent the messages since, so the sender
   [compares again](#a-stale-move-is-compared-again). If it cannot rule that out, it *abandons* them: they get the verdict `forgotten`. A store with neither the connection's row nor the stream's has had no attach of any copy, and takes the move.
3. A reply has the recorded moves. A sender with the same fingerprint repeats the move before it transmits, unless the former stream may have one of its messages from there on. In that case, or
   if it cannot compare the fingerprint, it abandons its messages.

Before the record, the former stream had no message of that history from that sequence on. After it, no copy transmits one there. So one store has each message under one id.

A wrong guess: the two seeds that still failed looked like races of this rule. Both had two separate stores, of which the first had the message and the second had the discarded run. The sender now stores how far
it had transmitted when its store changed, and moves nothing below that. The first version of rule 2 also required the owner token, which the fence of a named outbox in memory clears. That abandoned 58 messages
after a single revert.

## Two false outcomes that had only been argued

A directed test produced each.

- **An outcome from another store counted as a proof** for the earlier messages of a run. The sequences that are confirmed at a change of the store are now ambiguous.
- **One extended receipt covered two histories.** The receiver checks adjacent messages within one attach only. After a further rollback, the receipt proved the discarded message to a sender that had another with that id.
  The store cannot check a batch's inner messages, and holding a message back until its neighbor is settled could stall it for ever. So the sender abandons a message that would adjoin another history's. That takes an unordered
  message and a gap. The share of `unknown` among a reverted sender's outcomes was 1.10% before (6,000 histories) and 1.13% after (3,000 others).

## A batch that two histories share

A fingerprint that differs proves only that the *last* message of its range is foreign. The sender took the lowest such sequence, and treated every later foreign range as wholly foreign. But an extended receipt
above a gap can begin with messages of a snapshot and end after it. Once a third history had filled the gap, a revert to that snapshot moved those messages, and a PostgreSQL ledger had them twice.
Now no message moves below the end of the first foreign range of any run (`SharedBatchTest`). The random histories missed it, because the simulator's application claims one message at a time.

## `not_delivered` for what the discarded run transmitted

A snapshot can have a message that it has not yet transmitted. Its flag was clear, so a withdrawal or a close gave `not_delivered`. Any evidence of a revert now flags every pending message: an ack of an unused packet number,
or an attach number that the store has already had. A reply that shows an untransmitted message flags that one.

## What no design avoids

Each case has two executions that leave both ends in the same state, and only one of them has a revert.

- **A close before the sender hears from the receiver.** The sender's state is that of the snapshot, in which `not_delivered` is true. Answering `unknown` there would remove `not_delivered` from every close.
- **A withdrawal after the receiver has crashed without a receipt.** The discarded run transmitted in the snapshot's session, so the store has no write from it, and the crash removed the hand-over. A receiver
  that crashed before any transmission leaves the same. A message that was stored in a directory outbox is flagged at such a change of owner, and is not affected.
- **Two separate stores.** One copy gives a message to the first store under its old id. Another copy, from before that, finds the discarded run in the second store. It has seen what a sender without a copy sees, which must
  move the message or give `unknown` for every message after every revert.

The first two cases have [since been narrowed](bugs/revert-hides-transmission.md), with more flags and more `unknown`.

The oracle exempts a repeat only in the last case: two stores granted the two ownerships, and the message has had a copy.

Two of the next 10,000 histories repeated a message whose receipt a fence or a restore had removed, after which the store gave its id to another history's message. The oracle had taken that message's
receipt for the first one's, and now does not count a receipt that two handed messages could own. Such a repeat is flagged and needs a new id. A sender that remembered its transmission could answer `unknown`
instead, which was not built: a copy from before the transmission cannot. A transactional receiver applies such a repeat once, since the first effect was lost with its receipt.
The exemption covers both messages although one of them owns the receipt. So it applies to no `not_delivered`, and the simulator's database refuses a second effect of a message under any id.

## No limit drops a move

At first the connection's row kept the latest 64 moves, because every write reads that row. On real processes, a snapshot whose move was followed by 66 others had three messages applied twice in PostgreSQL.
After 10 others, it had none. The random histories make at most a few moves, and missed it.

| Option | Result |
| --- | --- |
| The connection's row keeps the range of the dropped moves' sequences | Not built. The range names no stream, so every later stream with those sequences would abandon its pending messages at each attach. |
| A stream keeps its latest moves, and the lowest dropped sequence | Not built. No later history can rule out a dropped move, so it abandons as much as the chosen rule, and the old snapshot's messages too. |
| A row of its own for each stream's moves | Not built. Every attach would read one more row for each stream, and that row would need its own rules for damage. |
| **The former stream's row keeps its moves, and a full row abandons a further one** | Chosen. An attach reads that row anyway, and the history that has left the stream no longer writes it. |

The proof needs no new case: a move is either recorded for ever, or its messages are `forgotten` in the new stream before one is transmitted. The limit is 1,024, since each revert to one snapshot
adds a move to the same stream. A reply has all moves that concern it. If they exceed its size, which takes seven full rows with unconfirmed messages, the attach is refused.

The same code lost evidence in four more ways. A directed test showed a repeat for the first two.

- **A purge deleted the moves** with the connection's row. A stream's tombstone now keeps them.
- **After a purge, the store took a stale move,** because it took the missing connection row for proof that no copy had attached. The stream's row must now be missing too.
- **The outbox dropped the oldest of 64 pending moves,** which a restored store would then not get again. The sender now abandons the messages of a 65th.
- **An abandoned message could still move,** and only the sender's memory had the abandonment. Such a message now keeps its id. Two moves without a fingerprint also counted as one, although each draws its own stream.

## A stale move is compared again

At first the store abandoned every move that another attach had overtaken. In seed 320000773 at `281dd21`, a reverted sender restarted every 11 ms, and the attach of a dead start was committed after
the one whose reply caused the move. Its messages ended as `unknown`, although no copy existed.

| Option | Result |
| --- | --- |
| Recognise the instance ids of the outbox's own earlier starts | Not built. A snapshot of such a start can be running. |
| The store takes the move if the former stream has had no verdict since the comparison | Not built. It needs no round trip, but the discarded messages that an application still holds get their verdicts in just that time. |
| The sender undoes the move, and compares as usual | Not built. The journal would need a record for that, and later messages already have ids in the new stream. |
| **The reply describes the former stream, and the sender renews the move or abandons its messages** | Chosen. It costs one more attach, and one parameter of the reply. |

The proof needs only that the former stream has no message of this history from the move's sequence on, and no other move of those messages. The sender checks both with the code of the first comparison, and rule 2
then applies to the new attach. The store's fingerprints suffice, because that attach does not list the moved sequences, and so ends an ownership whose application holds one. Such a hand-over has no receipt, and
its repeat is flagged, as after a crash. The store still abandons a stale move at once if the former stream's row is damaged, or if a moved message is already confirmed or abandoned.

With this change applied to `281dd21`, the seed has no violation, and the message that it had named is delivered. It has another run at later commits, so the directed test replays the dead start's attach at the store.
The 10,000 seeds from 710000000 and the 2,000 revert histories from 1000710000000 then had no violation.

## The proof of an outcome from another store

The planted bug for that rule was no longer caught, because a running sender keeps the fingerprints of confirmed messages behind a pending one, and compares them directly. After a restart it reads only those of ambiguous messages, so the rule
is still needed. `TwoStoreRestartTest` has that history.

## Cost

Before the second comparison, the moved messages ended as `unknown` whenever a running clone attached between a comparison and its record. That happened in 3 of 4,000 histories. Now they do only if the clone may have them.

The oracle first accepted such an `unknown` in any world with a clone's host, even one that never ran. It now requires both conditions of rule 2. A message moves only if a fingerprint at or before it differs, so two
messages have had one id there. The store abandons it only if another copy has attached since the comparison, which follows the message's acceptance. That copy is a discarded run, and then a rollback
followed the acceptance, or another host, and then that host has run since. The oracle cannot see the comparison, so it does not require the attach to fall between that and the record.

## A report that the oracle required twice

Seed 1000201027395 at `a272d4f` missed an `outbox_behind`. The outbox had reported that message at 11.9 s, when it lacked no other, and its backup has that report. The oracle accepts a report from after the time
at which an attach could first find the message: its first hand-over. The library had rejected this one without a hand-over, and the oracle took the time of its *latest* verdict, which a restore at 53.7 s had set.
It now takes the first one.
