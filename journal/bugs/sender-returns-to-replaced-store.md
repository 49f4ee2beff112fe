# A sender returns to the original of a promoted copy

Open. **Found by** a review of the [limits of a store's location](../store-location.md#limits).

**Symptom.** If the original stays reachable after `pullwire store promote`, a sender can change between the two databases any number of times. Each change raises `receipts_lost`, and the messages that were pending can be booked in both.

**Cause.** Both have the same store id, and a promotion changes nothing that a sender remembers.

**What cannot be fixed.** At the first change, the sender has a pending message and a store without its receipt. That equals a restore whose original is gone, where the message must be applied.
The same holds for every change between physical copies, or copies from before release 0.3.0, which no command has ordered.

**Design.** `promote` raises a generation in the store, the attach reply has it, and the outbox keeps the highest for each store id. A request requires that generation, so the original refuses with `store_mismatch`.
That leaves one change for each sender.

**Cost.** A field in the store, the request, the reply and the attach state, and no round trip. The price is in operations: restoring a backup from before the promotion in place, or abandoning a trial promotion that a sender has reached,
refuses that sender until `promote` raises the generation above the copy's, which the restored store does not know. The generation must therefore be a time or an argument. Two copies that are promoted separately need a tie-breaker.

| Smaller rule | Why not |
| --- | --- |
| A new store id at `promote` | A connection outside a group accepts any store at its primary, and a group changes its store once all members refuse, so both would return. |
| The sender refuses an incarnation that it has left | A failover back to a former primary, or a restore in place, would be refused for good. |
| `promote` disables the original | It is often unreachable at that time, which is why the copy is promoted. |

**Test.** `SenderReturnsToTheOriginalOfAPromotedCopy`, which is expected to fail.
