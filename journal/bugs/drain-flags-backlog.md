# A completed drain flagged a durable outbox's backlog

**Found by** a run of the main job at full size without a fault.

**Symptom.** 3 to 7% of all messages were flagged, although every reconnect was a completed drain and nothing was handed over twice.

**Cause.** A copy of the outbox attaches to a drained row at once, and a restore can then bring the drain record back. So [that record does not count](restored-store-hides-a-copy.md) in a shared store.
Without it, `AttachHistory::flag_possible_repeats` flags everything that was accepted before the detach or stored before the reply.

**Fix.** A voluntary move is an [ownership transfer](../../docs/contributors/rollback.md#ownership-transfers). The row never stops demanding a contest, and the proof rests on the memory and the clocks of the two receivers.

## The proof

Another instance takes the connection from source A only after a contest of 1.25 s, so A's checks exclude a copy until its `check_expiry`, except for the messages below its `flagged_end`. That is [the premise of every unflagged hand-over](reconnect-flags-backlog.md) from a shared store.
Target B draws the nonce at time `a`, and A first receives it at `r`, which is later. The validity is at most `check_expiry - r`. B accepts the nonce only if its attach has committed before `a` plus the validity, and so before A's `check_expiry`.
Each receiver measures an interval on its own clock. B's own checks count from the arrival of the attach, so no time is uncovered.

A pending message at or above the notice's end has then had no hand-over, unless the sender had flagged it before:

| Who could have had it | Why not |
| --- | --- |
| A's application, also in an `apply` that was rolled back | The end exceeds every sequence that A has handed over, with or without a verdict. The raised epoch fences A. |
| An owner before A | The sender's flags are permanent, and A's attach has set them by these rules. |
| A clone, a restored outbox or a restart of the gateway | Each is another instance without the nonce. It needs a contest, which cannot end before `check_expiry`. Its recovered messages are flagged. |
| The same, during a gap in A's checks | The end includes A's `flagged_end`. With an open gap or after a suspension, A sends no notice. |
| A discarded run of the sender, at B | Its attach has consumed the nonce. |
| A discarded run at another receiver | A run that has requested the drain transmits nowhere else for 1.25 s. A stopped clock only lengthens that wait. A notice counts only for its own nonce. |

Every lost piece leads to the former rule:

| Fault | Effect |
| --- | --- |
| A restore to before the drain, or a lost drain write | The row lacks the raised epoch, or A sends no notice. |
| A failover to a replica, or a restart of the database | The incarnation differs. |
| A lost notice or reply, or a restart of B | The request has no epoch, or the nonce is consumed or unknown. |
| A source, target or sender of release 0.3.0 | It ignores or lacks the nonce, so the drain stores its record as before. |
| A copy at a member of that release | The row has no drain record and no new field, so that member holds the contest too. |

**What the premise excludes.** The ownership checks miss an intruder that needs no contest, if a restore into the running database removes its traces before the next read of the row.
That takes a first restore to a row without a running owner, or a discarded run from before the drain request. A sender that stays at A has the same exposure. The proof also assumes that A's and B's clocks run or count their suspensions.

## Options that failed

| Option | Why not |
| --- | --- |
| Trust the drain record, or the source's notice alone | Neither covers the time between the drain and the next attach, in which a copy takes a drained row at once. |
| Let the sender time that interval | A revert or a suspension hides time from it. |
| Add a field to the drained row that demands a contest | Release 0.3.0 takes a longer row for damaged. |

**Gain.** The simulated `overload/database.toml` at 250 messages/s without events flags 0.6% instead of 2.9%. It was not measured on real sockets.

**Cost.** No further round trip or write. If the target fails during a move, the connection transmits again no earlier than 1.25 s after its drain request. A gateway that restarts during a move waits for a contest.

**Limit.** A move that takes over about 1 s from its admission to its attach still flags the backlog. That includes the wait of a return for the outcomes of begun messages.

**Tests.** `OwnershipTransferTest` and `TransferNoncesTest`. The planted bug `transfer_lets_a_copy_attach_at_once` is the first option above.
