# Retained messages in the outbox

## Problem

A failover to a replica that was 2 s late lost 806 delivered batches, whose payloads the gateways had deleted. To send them again, an outbox must keep each finished
message with its outcome. An hour of that can be 32 GiB and 100 million messages, so nothing per message may stay in memory, in a checkpoint, or in the work of an opening.

Three facts rule out the obvious layouts. Outcomes arrive in any order. A replay can replace an outcome. A connection evicts only while it is attached, so connections cannot share a file.

## Layout

I built only the last row; the verdicts on the others are reasoning.

| Option | Verdict |
| --- | --- |
| Keep the retired journal files, which avoids the second write | One detached connection would pin the files of all others, and a discard could not delete its payloads. Each commit would also write to fresh extents instead of overwriting. |
| Let finished messages move into the ordinary segments | A segment is immutable and has no outcomes, so they would need a second file that a replay rewrites. A backlog of 8 MiB per connection would be in every checkpoint, and be written in one stall. |
| Append through the page cache, and sync before each checkpoint | A checkpoint comes every 1 MiB and would sync one file per lane. Recovery would have to append again. |
| A second thread | The simulator could not run it, and the disk is the same. |
| **Buffer in the journal, and append blocks of 512 KiB to a file per connection** | Chosen. The outcome's commit retains the message with a record of about 20 bytes that refers to the payload in the journal. The journal names each file with the set of sequences that count in it. |

The sets make the rest simple. A late or a replayed outcome goes to the newest file, and its sequence leaves the older one. A file with an empty set is removed.
No sequence occurs twice in a file, so damage can remove a message but never uncover an earlier outcome.

A reopened message stays *settled*, and a second set says that it is pending. My first plan erased it from the settled set. But recovery from damage depends on that set only growing:
each commit and each segment restates a settled prefix, and would have ended the replay.

A message of a backlog is copied from its segment when its outcome is committed. Keeping the segment instead would save that write, but only during a drain, and would need a second kind of retained file.

## Eviction

An eviction removes a file and needs no commit, so it works on a full disk. The buffered messages have no file, and would return after a crash, although the sender may have reported
them as lost. The connection's next commit therefore states what was evicted.

Two cases were missing from the design:

- **A disk that is smaller than `max_size`.** Retention would fill it while the connection is attached. In the next outage nothing may be evicted, and every `send` would wait at once.
  The bound is therefore also a quarter of the space that the outbox could use: the free space and its own files.
- **A paused process.** It wakes with connections that still count as attached, and with messages that have all aged. After a timer that is 5 s late, nothing is evicted by age for 15 s.
  The simulator's test of a pause passes without this rule. I kept it because nothing makes the runtime poll every connection before the outbox's next request.

Outcome times were at first on the clock of the submit times, which takes the time between two runs from the wall clock. A gateway that started with its clock an hour ahead
evicted every message at its first attach, and reported a full replay window. They now have their own *retention time*, which each opening resumes at the latest stored outcome or horizon.
It needs no new record, and an age can only be too low. Subtracting the downtime in memory would fail at the second start, which sees times that the first one stored with the wrong clock.
The cost is that short runs, such as those of `pullwire send`, age their messages slowly, so the bound on the size may evict them first.

A connection may exceed its equal share while the total is below the bound. If one that is detached holds more than its share, the others still get theirs, so the total can exceed the bound until it attaches.

A full disk is recognized by `ENOSPC` or `EDQUOT`. Any other failure of a block fails the commit, which is retried: dropping the messages instead would turn each transient error into a silent gap.

## Cost

One connection, `OutboxStore` called directly on tmpfs, three alternating runs on a 32-core VM with a load average of about 60. Bytes are those passed to `write`, including the seals.

| | Without retention | With it |
| --- | --- | --- |
| 40,000 × 18,000 bytes, two commits each: CPU per message | 17, 18, 20 µs | 34, 31, 34 µs |
| Bytes written per message | 45,800 | 71,100 |
| 2,000,000 × 300 bytes, 500 per commit: CPU per message | 1.1, 1.0, 1.2 µs | 2.9, 3.0, 2.8 µs |
| Bytes written per message | 498 | 823 |

30,000,000 retained messages of 300 bytes took 10.5 GiB in 938 files. The process had a peak RSS of 11 MiB, each journal file had 1.7 MiB, and an opening took 16 ms.
Replaying 3,000,000 of them took 5.4 µs of CPU each, with a peak RSS of 53 MiB. 100 million were not run.

On ext4, 5,000 messages of 18,000 bytes needed 206 more writes and 3 more directory syncs, beside 10,000 commits. A block took 0.6 ms at the median, and 6 to 8 ms at the 99th percentile; a commit
took 1.7 and 6.5 ms in the same runs. Removing a file of 32 MiB took 6 to 13 ms, on a file system that discards synchronously. From these, the heaviest gateway of `peak-ledger` (27 MB/s) spends about 3% of its time
in blocks and 0.6% in removals, and the mean gateway a twentieth of that. A commit that has a message postpones the block, up to twice its size.

The latency that `pullwire-outbox-benchmark` reports for one gateway with the sizes of `peak-ledger`, p50 and p99 in ms, in alternating runs:

| Messages/s | Load average | Without retention | With `retention_s=3600` |
| --- | --- | --- | --- |
| 70 | 10 to 25 | 0.59, 14.7; 0.72, 1.5 | 0.59, 2.0; 0.75, 4.5 |
| 1,500 | 10 to 25 | 0.41, 1.6; 0.51, 13.6 | 0.48, 71.3; 0.62, 8.9 |
| 70, p99 of 8 runs | 14 to 69 | 13 to 63 | 18 to 168 |
| 1,500, p99 of 8 runs | 32 to 69 | 31 to 1,040 | 28 to 470 |

The medians of the first two rows differ by at most 0.1 ms. The p99 was higher with retention in 6 of the 8 pairs at 70 messages/s, and in 3 of 8 at 1,500. Other programs used the same disk,
so these runs neither show nor refute the limit of 3 ms; that needs a quiet machine. That ext4 also has no journal, and an append costs more with one.
