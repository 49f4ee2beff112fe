# Replay in the simulator

## Problem

The model of replay had one gateway, three messages and atomic attaches. It predated the rollback rules, the receipt log and the stream moves. The simulator's
oracle could not check a replay either: it knew one store, and required a report for every lost receipt.

## What the oracle observes

| Option | Verdict |
| --- | --- |
| The stores' verdicts, as the other oracles do | Rejected unbuilt. A verdict can be trimmed to `forgotten`, a reverted sender gives one id to two messages, and verdicts have no order. |
| The sender's own list of retained messages, to excuse a loss | Rejected unbuilt: a wrong eviction would excuse itself. |
| **The application's ledger, as rows beside the receipts, against what each outbox has told its application** | Chosen. A replica has both rows or neither. A separate model derives from the documented rules which messages may be evicted. |

The ledger can show the order only if the application keeps it. The first 1,000 seeds had 81 violations of the order, all because the simulated application sorted a
transaction's claims by their random stream ids. It now commits in send order, and releases the later messages when it releases one. With the usual 40% of releases
that took minutes of simulated time, so these worlds release a tenth as often.

Faults at independent times rarely hit a replay, which lasts a few round trips. After 60% of the promotions, the injector therefore waits until a sender has reopened a message.
One failover in eight then comes during a replay.

## What the seeds found

The seeds are offsets from 9,000,000,000,000. A change of timing gives a seed another run, so each fix has a directed test.

| Seed | Symptom | Cause | Fix |
| --- | --- | --- | --- |
| 905, and 0.8% of all | `outcome_changed` with an empty reply | After a failback, the store had the first verdict and had dropped its reply. | A dropped reply proves no change. |
| 6986 | **A rejected message takes effect.** | A receiver kept a released message across attaches. Another receiver rejected it, a failover lost that verdict, and the first receiver handed its copy over before the cancellation arrived. | A receiver keeps no payload across a change of the generation. |
| 6485 | **The ledger has a rejected message, without a report.** | Verdicts were compared only back to 128 ranges of rejections, and a failback brought another verdict. | A lineage of generations shows where two copies of the store can differ. |
| 9753 | **One store applies a message twice.** | A reverted sender dropped the record of a stream move with its last outcome. It replayed the message under the new id, and a backup had sent it under the old one. | The outbox keeps a move while it retains one of its messages. |
| 12787 | **A delivered message is lost without a report.** | A reverted sender gave one id to two messages, and two copies of the store each consumed one. Confirmed ids were compared without fingerprints. | The same lineage. Such a message is reopened and proven by its fingerprint, or listed as lost. |
| 20485 | **The last primary does not list a loss.** | At a second failover, the oldest listed messages were still reopened. No loss then seemed to reach the unlisted streams. | The outbox lists 8 finished streams before its oldest retained one. |
| 23701 | **A delivered message is lost without a report.** | A report for a copy of the outbox named a longer stream. The outbox took its own later messages with those sequences for lost. | A report applies only up to the end of the stream in this outbox. |
| 26414 | **A connection waits for ever for a promotion.** | After a restart, the outbox listed older streams again, whose loss the store had recorded only as "all earlier streams". | The outbox does not list those streams again. |
| 200980 | `list_losses` names a message that the ledger has. | The lineage counted a reopened message without a new outcome as diverged, and a discard then deleted its fingerprint. | Such a message has not diverged. One case stays open. |
| 201597, 202750 | **A message takes effect after its successors.** No failover is needed. | A refusal for an unknown header, and a rejection at the delivery limit that the next attach adopted, did not hold back later messages until they were stored. | The receiver blocks them until that write has finished. |
| 1042 | `oldest_unconfirmed_age` is too high after a replay. | The backlog kept the time of a replayed message. | It is measured again. |
| 496 | Another reply is not reported. | A discard deletes the reopened message and its reply. | A documented limit. |

Most of the serious bugs needed two failovers, a second history of the outbox, or many restarts. None showed in the model, or in `site-loss.toml`.

## The first 20,000 fresh seeds

The seeds from offset 300,000 had 98,326 failovers, of which 13,225 came during a replay and 5,749 were failbacks. They had 65,975 promotions with a replay and 11,347 with a
discard, 10,561 restored outboxes, 1,983 reverts and 213,131 replayed effects. 18 of them failed:

| Seeds | Symptom | State after that run |
| --- | --- | --- |
| 309649 | The ledger has a rejected message, without a report. The copy that had applied it had trimmed its verdict. | Fixed |
| 302779, 304699, 306315, 311146, 311301, 313910 | After a failback with a discard, `list_losses` names a message that the ledger has. | Fixed |
| 302379, 308424, 315434 | A lane stays at a working member that is not its best. In 308424, only a backup uplink works. | [Open](open-bugs.md) |
| 314058, 318423 | `oldest_unconfirmed_age` is about a second too high after a replay. | Fixed: the messages of the unloaded window shared one time mark, and an unstored one could not be read for its own time. |
| 304233 | The oracle requires a listed loss from a store that had no generation. | A gap of the oracle |
| 5 others | The oracle missed an eviction, a clone's outcome or the progress of a replay. | Fixed in the oracle |

## The second 20,000 fresh seeds

At `ec39c67`, 10 of the 20,000 seeds from offset 1,000,000 fail. They were traced by reading, without minimizing their faults, and neither the product nor the oracle was changed afterwards.
None needs only the documented failover and ordinary kills.

| Seeds | Judgement | Suspect |
| --- | --- | --- |
| 1008770 | **Wrong answer.** After a revert, a restored outbox replays two messages and reports the verdicts of those that reused their ids. | `RevertDetector::classify_ranges` takes a confirmed sequence for its own without a fingerprint. |
| 1011519 | **Missing report.** A receiver without transactions stores `forgotten` for a replay, the sender loses that outcome, and a discard follows. | `find_differing_sequences` ignores `forgotten`. |
| 1018030, 1016981 | Gap of the oracle. Two diverged databases run at once, and the answer of one is compared with the other. `receipts_lost` follows the promotion. | `was_effect_restored` needs an earlier verdict. |
| 1002741 | Gap of the oracle. A replay does not expire, and the oracle has no verdict for a message that a revert has moved. | `is_replayed` |
| 1018317 | Gap of the oracle. A clone has had the messages rejected, so the original's report is true. | `ReplayOracle::record_event` |
| 1012813 | Gap of the oracle. A clone's slow replay counts as the progress of its original. | `record_new_effect` |
| 1005284 | The known false loss after a failback without a rebuild. | `ReportOracle::record_lost_ranges` |
| 1005789, 1008677 | Probably gaps of the oracle. In both, the sender gets a report. In the second, the store's list omits the message. | `record_change`, `needs_listed_loss` |

## Wrong guesses of the oracle

| It assumed | But |
| --- | --- |
| A connection can evict only between `connected` and `disconnected`. | An accepted attach can stay paused until its sender is killed. A clone also starts with what its running original has evicted. |
| Messages finish in the order of their tags. | Unordered and replayed ones do not, so an eviction by size can take a later tag first. |
| A full disk costs only old messages. | It stores a new outcome without its message. |
| A commit that the oracle first sees at a former primary was made there. | It can be a commit in doubt from before the failover. |
| A sender without a completion for 60 s is stalled. | A replay under a rate cap makes progress without completions. |

Two exemptions were added for seeds 6485 and 12787, on the argument that both cases predate replay. Both were removed: the outbox still had the messages, so the sender could decide.
