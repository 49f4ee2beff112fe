# Gaps in outcomes, reports and order

Each fix has a directed test, and a planted bug that the test catches.

## Two outcomes after a failed sync

`close` reported `unknown` for the messages of a commit in doubt, and then tried to erase that commit. If the disk
kept failing, the next start recovered them. The oracle had an exemption for it.

The outcome now follows the erasure. If that never succeeds, `close` fails and the message has no outcome, as after
a crash: the next start finds it or does not. No order of a report and a write gives exactly one outcome on a disk that
refuses writes, and a missing one is the case that applications already handle. The exemption is gone.

## A held message that a restored outbox lacks

The only evidence was in the receiver's memory, and the attach fenced it. If both ends died before the sender had
synced its report, nobody heard of it.

| Option | Verdict |
| --- | --- |
| The receiver repeats the tag to a similar request, as before | It dies with the receiver. It also gave an intact outbox a false report, in 1 of 180,000 seeds. Deleted. |
| Count the message as settled in its stream's row | Not built. Eight starts with only held messages would push the settled tags out of the latest streams. |
| **The attach writes the message into the connection row** | Chosen. It stays until an outbox lists it, or presents the token that was synced with the report. |

My first version trusted fresh evidence, and applied the test "before the first listed stream" only to stored
evidence. With two stores, an old owner holds a message whose outcome came from the other store more than eight starts
ago, which gave false reports again.

## Damaged rows that an attach does not list

They were skipped, so a wiped outbox missed its `outbox_behind`. Accepting the attach with a warning would leave
resubmissions unflagged, so it is refused like one that lists the row. A damaged page lists as one damaged row. A damaged
report row raises `storage_damaged` when a receiver starts.

## Order after a lost unnamed outbox, at another receiver

This had been documented as unavoidable. Fencing the predecessor is indeed wrong, since it may be a live program with the
same certificate. But dropping its queue costs a live sender only a retransmission. One row counts the starts, and the
ownership check before each hand-over reads it. When it has risen, the first ordered message goes back to the shard like a
revoked one, which drops the queue. The cost of the extra row was not measured.

## A restore to a drain

Drain, backup, a clone delivers a message, restore. After a volume snapshot, the store and the original sender have the same
bits as after a planned restart, so no rule can flag one and spare the other. `ded876b` flagged both. A mount or boot id in
the stamp would flag every restart of a container; I did not build it. Deleting `receipts.stamp` after the restore ends the
incarnation.

A restore into SQLite's existing file can be detected, and is not. It needs a stamp file that each attach renews under the
write lock. A kill between that renewal and the commit would then fence all other owners.

## The size of `src/receiver`

The aim of 4,207 lines is missed: it had 6,064, and over 6,400 with cancellation and replies. Only the repetition of
held messages went, about 25 lines. I read all of it, and found no further mechanism to delete without losing a promise.

| Part | Lines of the 6,064 | Needed for |
| --- | --- | --- |
| Sessions, paths, credit, shards | 2,000 | The transport |
| Connections, admission, reassembly, outcomes | 1,390 | P6, P7, several connections in a session |
| Records, streams, writes, the watcher, reports | 1,095 | Fencing, drains, reports as state |
| Attaches | 800 | Contests, batches, attaches inside a session |
| The delivery queue and retries | 800 | P8, and the check before a hand-over |

The writer, the watcher, the report tracker and the attach queue each track a request and its retry. Sharing that might
save 40 lines; it was not tried.
