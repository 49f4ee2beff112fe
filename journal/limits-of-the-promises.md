# Why the promises end where they do

Each row of "Where the promises end" in [guarantees.md](../docs/guarantees.md) has two executions that leave the deciding endpoint in the
same state, with the same input. These are arguments by a model, not machine-checked proofs.

| Limit | The harmless execution | The other one | Behaviour in both |
| --- | --- | --- | --- |
| An unseen rollback | Both ends stop at state S, and start again. | Both continue from S, and are restored to S; or one does, and the other hears nothing meanwhile. | No report: one would follow every start. Recovered messages are flagged, and new ones get new ids. |
| A copy at another store | An outbox stores m, and sends it to A. | Its disk is copied between the two, and the copy sends m to B first. | B flags m, as recovered, so only one hand-over is unflagged. A would have to flag every durable message. |
| A pause of all of the receiver's clocks | `receive` checks the lease and returns. | The machine is frozen between the two, while another store gets m. | The other store flags m. A confirmation by the sender would only move the point of the pause. |
| A resubmission after both ends lost its original | Tag t is new to both ends. | It took effect, and both were restored to before it. | Unflagged, or every new tag would be flagged. |
| A write in doubt | The write is synced, `send` succeeds, and the machine stops. | It reaches the disk after `send` has timed out, and no later write does. | Sent, flagged: dropping it would lose a stored message in the first. |
| A paused receiver acts late | `receive` returns, and the application acts. | It is paused between the two. | The library runs no code in between. The successor's hand-over is flagged, and the receipt is fenced. |
| A withdrawal that both ends lost | m is pending, and the store has no verdict. | m was withdrawn, and both were restored to before that. | Delivered, flagged: holding it back would lose it in the first. |
| An outcome that comes again | The application dies before it has recorded the outcome. | It dies after that, and before `acknowledge()` is synced. | Reported again, or the first would have no outcome. |
| An outcome that differs | m is pending, and the store has no verdict. | m was rejected, and both were restored to before that. | Handed over, flagged. The application's new verdict is reported. |
| A lowered `memory_budget` | The application will not read a held payload again. | It will. | The memory stays until the message is settled. |

The SQLite writer that is paused has [its own entry](bugs/paused-sqlite-primary.md).

## Where a promise yields to another

| Promise | The harmless execution | The other one | Behaviour in both |
| --- | --- | --- | --- |
| A planned restart flags nothing | A drains. A durable outbox stores m, and attaches at A's successor. | After the drain the store is backed up. A copy of the outbox delivers m while the original is cut off, and the backup is restored. | Flagged, or the second would be a silent repeat. |
| A pause flags nothing | A does not read its shared store for 3 s, and its sender keeps its session. | Meanwhile a copy delivers m at B, and the rows are restored in place. | [Flagged](bugs/paused-owner-misses-copy.md). |
| A network fault flags nothing | A has m queued, and hears nothing of its sender for 2 s. | Meanwhile the sender's address for A leads to a receiver with another store, which hands m over. | [Flagged](bugs/moved-address-unflagged.md). |
| `outbox_behind` has the settled tags | Unnamed outbox P is backed up and wiped. Its replacement Q delivers, and P is restored. | P stops, a second program with the same certificate delivers from its outbox Q, and P starts again. | P gets the event without Q's tags, or it would [skip its own batches](bugs/tags-of-another-outbox.md) in the second. In the first, its resubmissions are flagged. |

The first proof needs a copy that has m, and a time in which the store could change unseen. So it covers no outbox in memory, and no message that is stored after the
attach reply. A directory is locked by its receiver, so there it covers only what was stored before that receiver opened it. A shared store can change until the attach.
If every copy waited for some time T before its first attach, a restart shorter than T could go unflagged. No outbox can tell that it is a copy, so every recovery would
wait that long, and the proof still holds for a longer restart.

The second proof covers what was stored before the gap ended. The receiver learns that from the sender's next status, and flags [up to there](bugs/flags-outlast-check-gap.md).

The fourth proof needs a past of P's own. It covers no named outbox, and no first attach.

## Attempts

- **A sender's stopped clock** hid a copy's delivery from a first owner. [That is fixed](bugs/stopped-clock-hides-copy.md), unless the wall clock stops too
  and is not corrected before the attach. That execution equals one in which the message was stored a moment before the attach.
- **A receiver's suspension** now [ends every lease](bugs/lease-outlasts-sender.md). Only a pause that `CLOCK_BOOTTIME` misses remains.
- **Pinning the store** in the outbox would stop a copy at another store, but also every restart of a receiver with receipts in memory and every replaced disk,
  which P8 and P5 require to go on. It would not stop a copy from before the first attach.
- **Two stores and `receipts_lost`.** A receipt that one of two stores still has is not lost. Once neither has it, the next attach reports it, and the simulator now
  requires that.
- **Consecutive empty calls count as one** (P3). A call with a timeout of 0 cannot wait for its own ownership check, so flagging on an earlier call's check would flag every message
  of an event loop. A successor could instead wait 250 ms, which would make the fastest takeover four times as slow. Neither gives the application anything: it sees what it
  sees when one blocking call is paused for that long after its check.
- **Only ordered messages wait for a released one** (P4). If m1 is released for an hour and m2 is complete, either m2 waits or it passes m1. For an unordered m1 or m2,
  P4 also promises no wait, so the wider rule contradicts it.
