# The Spin model of attach, receipts and outcomes

## Problem

The simulator samples schedules. The rules that decide between `delivered`, a flagged repeat and a
reported loss live in six files at two ends, and their worst cases need two faults at particular
points. A model can try every placement.

## What it is

`tests/model` follows the code step by step, and names the function behind each step. An attach is
four separate steps (request, store transaction, session, reply), so the store's answer can be
stale. The faults are a session timeout, a receiver crash, a drain, a sender restart, an old or
empty outbox, an empty store, a released message and a `COMMIT` in doubt. It asserts promises P1 to
P5; a final assertion and a search for cycles show that every stored message gets its outcome.

| Search | 1 fault (in the test suite) | 2 faults |
| --- | --- | --- |
| `consume()` | about 80,000 states | 7,065,455 states, 74 s, 1.0 GB, no error |
| receipts in the transaction | about 80,000 states | 8,615,283 states, 85 s, 1.2 GB, no error |

Thirteen mutants each remove one safeguard, and each fails an assertion. Twelve need one fault.
Reporting an outcome before its sync needs two: a sender restart and a lost store, which turn
`delivered` into `unknown`.

## What went wrong on the way

- The first version had 469,000 states with one fault and did not finish with two. Most were
  outbox backups that no restore ever used, and dead bits for messages already done. Charging the
  fault at the backup and clearing those bits took five sixths off.
- It reported an endless cycle in which the two receivers fence each other in turn. That was the
  model: it let the sender pick any receiver after a session ended. The real sender returns to the
  same one until a handshake fails. The cycle does show why it must: a sender that rotated after
  every `fenced` could starve.
- Writing down the lease exposed an assumption: the model expires the old receiver's lease before
  the sender moves, while the code then counted it from a packet's *arrival*, so a packet delayed in
  the network renewed it. The code now derives it from the sender's clock.

The lease has since moved to the store, and a copy of the outbox was added; `unflagged-repeats.md` has
the larger searches.

The model found no violation in the protocol. It is a separate text, and nothing checks that it
still matches the code; change both together.

## The rewrite for fenced ownership

The design came with ten small Python models, each of which assumes the others' rules. The Spin
model was rewritten to check those of ownership together: flags, drains, rollbacks, reports and
contests. An attach is now six steps (request, operation, transaction, contest, session, reply), and
there are twelve kinds of faults.

| Search | States | Result |
| --- | --- | --- |
| 2 messages, 1 fault (test suite) | 42,127 | no error |
| 1 message, 2 faults (test suite) | 310,681 | no error |
| 2 messages, 2 faults: `consume`, transactional, synchronous replica, no incarnation | 8.6, 6.7, 7.5 and 8.4 million | no error |
| 1 message, 3 faults: `consume`, synchronous and transactional, no incarnation | 21.2, 13.8 and 20.1 million | no error |

States are stored as 64-bit hashes, which is 40 bytes instead of 200 and may skip a state with
negligible probability. All 49 mutants fail an assertion; together they take 10 s on six cores.

What writing the rules down together found, before any code existed:

| Hole | How it was found | Rule now |
| --- | --- | --- |
| Stream indexes in the order of first receipts miss `outbox_behind` when an old stream is settled after its successor | The counterexample for a too coarse model of rows; asking whether the real rows had the same fault gave a variant with a restart | The attach plans indexes in list order (`INDEX_FOLLOWS_FIRST_RECEIPT`) |
| The exclusive time of a first owner counted from the process's start, although the database can be wiped under it | Reading | It counts from the incarnation (`EXCLUSIVE_TIME_SURVIVES_ROLLBACK`) |
| A kept token outlives the receiver's memory of its hand-overs | Splitting the attach into operation and result | Refuse and attach again (`TOKEN_OUTLIVES_ITS_STATE`, `DROPPED_IS_FORGOTTEN`) |
| With a kept epoch, a message that a restored outbox lacks takes effect after the comparison | The final assertion | Drop what is queued, and report what is held (`UNLISTED_STAY_QUEUED`, `NO_UNLISTED_TAG`) |
| One outbox under two names has two owners | Reading; the model has one connection | An outbox keeps its name |

One counterexample was a true limit: a second restore can erase the report of the first before the
store has it.

The search for cycles is gone. It needed `-DNP` and twice the states, and every cycle of this
protocol passes through an attach, so a bound on the attach number finds the same livelocks. The old
final assertion ran only in states that had used every fault, because an unused fault keeps
`timeout` false; a step that gives up the remaining faults corrects that.
