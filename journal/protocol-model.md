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
