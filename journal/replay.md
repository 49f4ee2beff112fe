# Replay: finished messages become pending again

## The problem

A failover to an asynchronous replica that was 2 s late lost 806 batches whose outcome was `delivered`. The senders reported the loss, but had deleted the
payloads. A model had checked twelve rules for a replay. It predated fingerprints, stream moves, verdict summaries and the receipt log.
[docs/contributors/replay.md](../docs/contributors/replay.md) has the rules that were built.

## Options

None of the rejected options was built, so they have reasons and no numbers.

| Question | Rejected | Chosen |
| --- | --- | --- |
| Who compares the outbox with the store | The sender, from verdict runs in the refusal, as in the model. That is a second comparison beside the one for `receipts_lost`, and it needs every retained verdict in memory. | The store runs its existing comparison without writing, and returns the sequences. |
| How a rejected or cancelled message travels | A frame with its verdict, code and reason | The existing cancellation. The store then has `cancelled` where it had `rejected`; the verdict summary treats both alike. |
| What is no longer retained | Reopen it, and send `forgotten` in a frame | It stays confirmed. The next attach names it, and the store writes `forgotten` as for any loss. |
| When the sender takes the new generation | With the accepted reply, which saves a round trip if nothing is lost. A discard during a replay would then arrive while the connection is attached and has reopened messages in its window. | Always from a refusal, while detached. The first attach of a new connection to a promoted store costs one more round trip and sync. |
| How the ledger gets the messages back | Rebuild the whole connection from the outbox. Groups, sessions and the scheduler hold references to it, and its unstored messages and unacknowledged outcomes exist only in memory. | The window returns to the backlog, which is a set of ranges. The ordinary reads then load everything in order. |
| Atomicity | One record with the messages and the generation | Two commits, the messages first. A crash between them only repeats the refusal. |
| Where `outcome_changed` waits for its acknowledgement | The attach state. Every commit restates it, so it cannot hold replies, and a split batch separates it from the outcome. | In the outcome's own record |
| Scope of the highest generation | The group | The outbox, by store id. This also covers plain connections and their urgent lanes, with less code. |

The replay adds no frame. Without a retention and a promotion, a request gains one store id, and a commit gains nothing.

## What the simulator found beyond the model

| Find | Cause | Fix |
| --- | --- | --- |
| A false `outcome_changed` in 0.8% of the first 1,000 seeds | After a failback, the store had dropped the reply that the outbox had synced. The sender took that for another reply. | A dropped reply proves no change, and the outbox keeps the previous outcome. |
| A rejected message was in the ledger without a report | The verdict summary has 128 ranges, and a failback needed an older one. Reopening all older retained messages would read and rewrite up to the whole retention at each promotion. | The lineage, below |
| One store applied a message under two ids | A reverted sender had moved it to a new stream, and had forgotten the move at its outcome. The failover lost the store's record of the move. | The move stays while one of its messages is retained. |
| After a revert and a failback, a delivered message was neither replayed nor reported (1 seed in 15,000) | Each copy of the store had consumed another message under one id, so the verdicts were equal. | The lineage, below |
| A rejected message was in the ledger without a report (seed 9000000001689) | The former primary had trimmed its verdict `consumed` to `forgotten`, which the comparison skipped. | In diverged copies, only `rejected` and `cancelled` prove a refusal. A change to `unknown` is reported, except without transactions, where every replayed cancellation would raise it. |
| A second failover lost the row of a replay that had ended as `unknown` | The verdict and the row are two commits. One commit is impossible where the verdict precedes the replay. | The sender restates its failed replays at each promotion, and the stream's row prevents a second listing. |
| A loss before the retained streams had no report | It shows only as a loss in the oldest listed stream. Once that stream was reopened, a repeated refusal no longer saw it. | The outbox keeps 8 streams before the oldest retained one. |
| A connection waited for a promotion for ever | A restart during the replay recovered streams whose loss the store had recorded only as "all earlier ones". | The attach state keeps those sequences, and no request lists them again. |
| The oldest age was twice too high after a replay | The backlog's time marks assumed consecutive sequences. | They follow the next pending sequence. |

## Diverged copies of a store

| Attempt | Result |
| --- | --- |
| The sender reopens the messages that were unconfirmed at an earlier promotion. | Built and removed. It misses messages that are no longer retained, which real replicas showed, and an id that was used again after the promotion. |
| The refusal has the store's fingerprints. | Not built. The sender has no fingerprint of an evicted message. |
| The connection's row has, for each generation, the sequences without a verdict. | 4 of 700 seeds had a false loss, because a copy of the outbox opens the same sequences in another stream. |
| Each stream's row has them. | Chosen. Those 4 seeds pass. |
| Each reply replaces the sender's lineage. | 1 of 2,000 seeds had a false loss, when a discard at the former primary followed an unfinished replay at a replica. |
| The sender returns to its former lineage if it has had no outcome since. | 6 of 11 such seeds passed. |
| It also returns during a partial replay, and marks the later outcomes as diverged. | Chosen. All 11 pass. |

The price is a false loss for a message that two diverged copies have both applied and that is no longer retained. Without its fingerprint, the sender cannot tell it from another message with that id.

## Damaged retained messages

A reopened message that was damaged first travelled as a cancellation, with `outcome_changed` at the sender. An independent test on real processes zeroed one retained file:
488 delivered messages were gone, `pullwire store losses` listed none, and each changed outcome had the tag 0. A copy of a running outbox had the same effect, because its newest file was shorter than its journal said.

Verifying every payload before the reopening was rejected: it reads a replay twice, holds up sends for as long, and misses later damage. The connection now attaches again, with the damaged
messages as unreplayed ones. That costs one attach for each read that finds damage. It waits for the store's verdicts first, because a discarded message could hide a rejection that the sender has not yet heard.

Listing the loss after the cancellation, as for other failed replays, was tried too. The verdict and the loss are then two commits, and a second failover between them dropped the loss in 17 of 20 directed runs.

## Wrong guesses

- **"Evict only while attached" was enough.** A receiver keeps its connections through an outage of its database, and a sender keeps a silent session for 15 s.
  In both directed tests, that rule alone evicts the messages during the outage. Eviction now also needs an answering receiver with a working store.
- **`store_superseded` belongs to the detach.** Right after any promotion, some lanes are still attached to members that already use the promoted store, so every
  promotion would raise the alert. Only a refused attach raises it.
- **`flush` need not wait for a replay,** because every message has had its completion. A sender that runs for one batch would then close in the middle of each replay.
