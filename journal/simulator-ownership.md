# The simulator under fenced ownership

## Problem

The simulated receiver had its own attach and drain, and never ran the runtime's lease check. Its
oracle modelled eviction, horizons, renewals and which session might still be open: 1,429 lines,
against 886 now. Fenced writes removed the mechanisms, so the oracle could state the
promises instead.

## What the oracle observes

| Option | Verdict |
| --- | --- |
| The store requests and their results | Rejected unbuilt: a claim in the application's transaction is no request, and a wrong result would excuse itself. |
| A model of each store, copied with each snapshot, as before | Rejected: a commit in doubt, a crash inside a commit and a restore each needed a case. |
| **The rows of each acknowledged commit, and all rows after an open, a restore or a failed commit** | Chosen. One rule covers all of those, and snapshots carry no model of a store. |

The rows of a failed commit reach the oracle only with the next acknowledged write. That is what a
synchronous replica has, so "a verdict that was read is reported only after a commit" needs no
failover to be checked: `lookup_only_reads` fails at seed 80. The application's effect is a row in the
same table, so a restore takes back both or neither.

The price is that the oracle decodes rows with the product's `decode_row`. The store's fixtures test
that format independently.

## What the first seeds found

| Seeds | Symptom | Cause | Fix |
| --- | --- | --- | --- |
| 22 of 4,000 | A healthy sender starves | Delayed messages were evicted above a quarter of the budget. With a budget of one largest message, 512 bytes block it. | The threshold also leaves room for a largest message. |
| 1 of 25,000, and a stall of 30 s | The same, with ample memory | 50 failing unordered messages, each in its own batch, saturated a slow application. They sat in the ready queue, so admission took the application for lagging and closed, and their old tickets put them first. | They wait outside the ready queue, and alternate with other batches. |
| 1 of 25,000 | A message overtakes its predecessor | At the 16th certificate of one queue, the receiver drops the queue. It did so after the new connection had counted those messages as received. | Everything that an attach drops, it drops before that count. |
| 3 stalls of 25 to 35 s | A restarted sender cannot attach | It waits four round trips of the dead instance, which a delay had raised above the attach's own timeout. Each attempt began the wait anew. | The silence counts across attempts. |
| 1 of 48,000 | An unflagged repeat | A standby that had had no attach took the database's incarnation for as old as itself, so after a wipe it was a first owner with a long exclusive time. The Spin model sets that time at the rollback itself, and so assumed what the code lacked. | A shard reads the incarnation when it starts. |
| 1 of 48,000 | No `outbox_behind` | Two unnamed outboxes that attach before either has a receipt get the same stream index. The previous design had had the same bug. | An equal index counts as later. |
| 1 of 80,000 | `outbox_behind` reaches only the sender | The evidence was a message that the application held. The attach fenced it, and a power cut came before the report was synced. The Spin model keeps the epoch there, and so kept the evidence. | The receiver repeats the tag to an instance that has no further message. My first version took the last stream of a first attach for empty, which a copy of a running sender disproves: a false report at 1 seed in 140,000. |
| 11 of 25,000 | `unknown` at close, then recovered as pending | The known fault of a full outbox disk. The old oracle had exempted it. | The new outbox. |

The stalls were no failures: the limit is 60 s. They came from reading every seed that stalls for
20 s, which the runner prints, and gave one of the seven new faults and the cause of another.

Two stalls of the transport remain unexplained: 50 s of `limiter=uplink` with credit on two lossless
paths (seed 27829 at commit `3971d5a`), and 28 s on one path of 600 ms with 10% loss (22731).

Wrong guesses of mine, each a false alarm of the new oracle at about 1 seed in 4,000:

- A lost receipt that a redelivery restores, and that 128 later rejections then turn into `forgotten`,
  needs no report.
- Of two diverged copies of an outbox, neither is older. The oracle now requires `outbox_behind` only
  for a message of a listed stream, or of a process that began after all that the outbox has.
- A backup may hold an acknowledged report, which then does not come again.
- A copy that has had the report may deliver the messages that both copies have, and so hide the
  evidence from the other.
- So may the earlier run of a backup that is restored twice.
- A close that is killed, on a failing disk, cannot take back a commit in doubt: the message ends as
  `unknown`, and is pending at the next start.
- With two stores, a report may lie in the one that the sender has left.

## What is exempt

One exemption from the flag remains. A copy of the outbox delivers a message, and the store then
loses every trace of that with no sign: a directory is restored to a backup with a drain record, or a
first owner meets a sender whose clock was stopped. The previous design flagged the first case, at
the price of flagging every planned restart.

## Regression seeds

Any change of timing gives a seed another run, so the list of 50 seeds reproduced none of its bugs. I
deleted it, and a review had it restored: the seeds cost two seconds, and are still runs. What keeps a
bug out is a directed test, and a planted bug that proves the test fails without the fix. Each fault
above that was mine to fix has both.

`plant_bugs.py` used to copy the sources and rebuild them for each bug. It now compiles the one
patched file and links it ahead of the library, so bugs run in parallel: 63 took 3.5 minutes on five
cores of a loaded machine, and the sample of six takes 17 s on two. Header files cannot be patched,
which cost three old bugs. The first run missed five:

| Bug | Why | Now |
| --- | --- | --- |
| An attach ignores a concurrent write | A second safeguard ends the ownership, which costs only flags | A directed test requires no repeat over 60 reconnects |
| A message on disk is not flagged | Needs a copy, a backlog and a lost store | A directed test |
| `not_delivered` after transmission | The patch matched another line after a rewrite | Corrected |
| The owner keeps its token for a sender that presents another | Redundant: the queue is dropped anyway, and the sender flags | Removed |
| A recovered log frame is not written again | Needs more than 1,000 seeds, as before | The store's crash test catches it |

## Speed

A process for each seed took 39 ms of CPU per seed, and one process for all 24 ms (300 seeds, loaded
machine); the difference is page faults and OpenSSL's start. Seeds now run in batches of 25, and a
batch that crashes runs again with a process for each. Raising glibc's trim and mmap thresholds
gained nothing.
