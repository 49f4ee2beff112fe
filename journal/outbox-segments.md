# An outbox bounded by its disk

## Problem

The outbox was a log whose checkpoint was the whole state, written from memory. So `send_buffer` bounded it: 14 s of a gateway's
traffic, against a branch that is offline for a day. Four faults had the same layout as their root:

| Fault | Root |
| --- | --- |
| One flipped bit in an old commit made the outbox unopenable. A C `bool` of 0xFF did the same; I reproduced that with the release while writing its fixture. | One checksum per commit, and recovery that stops at the first bad frame. |
| A full disk never drained. | An outcome needed new space, and waited behind the failed batch of messages. |
| A message got `unknown` at close, and was then stored by the final flush. | A failed batch had to be repeated as it was. |
| `stored` for a deleted directory; a truncated file lost messages silently. | Nothing looked at the path after opening, and a seal past the end was ignored for tar's sake. |

## Layout

Earlier measurements had ruled out RocksDB, LMDB and SQLite (memory, undetected damage, space that does not return). I built only the
last row; the verdicts on the others are reasoning.

| Option | Verdict |
| --- | --- |
| One segment log for all connections | One offline connection pins every segment, unless live messages are copied forward. Each segment needs the rules for torn tails and failed syncs again. |
| One segment log per connection | A commit needs one sync per connection that it touches, and 600 outboxes with 8 connections need 4,800 open tails. |
| **The two-file log as a shared journal, and immutable segments per connection** | Chosen. Without a backlog nothing changes: one overwrite and one sync per commit. A segment is written whole and synced before the journal names it, so it has no tail. |

The price is that a slow producer's backlog is written twice, which costs a slow producer nothing. A batch that crosses the 8 MiB
threshold goes straight to its segment. The journal's state is ranges and one entry per segment, so opening reads no segment of a long backlog.

Not built: compaction of a segment that one held message pins. It counts against `max_size` in full, so the bound holds.

`RecoveredState::pending_tags` was the one part of the API that grows with the backlog (40 MB for 5,000,000). Cutting it would make
a program resubmit what is pending. Up to 64 MiB it is read at opening, which is exactly the old behaviour; above that, when it is asked for.

## Damage

| Option | Verdict |
| --- | --- |
| A checksum per record, and resynchronization | A damaged record loses its tag, or worse a stream start, which changes the ids of later messages. |
| Correcting single bits from the CRC's syndrome | Would also serve old files. But other damage to a 1 MiB frame is "corrected" into wrong bytes with a probability of 2^23 / 2^32. |
| **Records twice, payloads once with their own checksum** | Chosen. A message's record has about 12 bytes. Each commit also repeats its stream start, and each segment names its streams. |

Salvage finds blocks by the log's identifier, and orders them by a commit number; a retry reuses its number, so the remains of a failed
attempt lose. The state keeps the *settled* sequences and not the pending ones, which makes it independent of lost records: a gap is a lost message,
an acknowledgement without its outcome still settles, and a segment that the journal has forgotten can be taken in afterwards.

A damaged message cannot just get a local outcome. An ordered receiver would wait for its sequence for ever, and an attach that confirmed
it would raise a false `receipts_lost`. It is sent as a *cancellation*, which also fetches its true outcome if it had one. The same frame
serves a `send` that timed out and messages that the application removed. A message that has lost its tag gets no completion: one with the tag 0 would be a wrong
answer about another message.

Formats 1 and 2 have no second copy. A damaged frame there is skipped if it still parses and starts no stream; otherwise later ids are in doubt, and opening is refused.

The seal is believed again when it points past the end of the file. Files are now allocated a quarter ahead, so tar rarely sees that in a healthy log, and
an outbox opens anyway and reports it. A receipt directory is refused. I did not repeat the experiment with tar.

## A full disk

Both journal files are allocated to the state plus a reserve before a message is committed, so a checkpoint always fits, and the log checkpoints when it
cannot append. My first plan reserved only for messages. But outcomes of messages in segments *grow* the state, and could fill the files until no
acknowledgement fits. So messages leave the whole reserve free and outcomes half of it.

The writer has three queues. A failure is attributed to the queue that needs the most space, which pauses and halves its batch; the others go on.
At close, the store says whether the failed commit got as far as writing. If not, as on a full disk, the outcome is `not_delivered`. If so it is `unknown`,
and an empty commit erases the frame. Only a disk that refuses that commit too can still show the message at the next start.

On a real 70 MiB tmpfs, with another thread taking every freed block, 1,959 messages drained in order.

A durable `send` that times out withdraws its message. Returning the error and keeping the message would make every retry a duplicate. The sync of a disk
that has not failed gets at least 250 ms, because programs pass a timeout of 0 to mean "do not wait for space". Python splits its waits into 50 ms for Ctrl-C,
which would have withdrawn every message on a slow disk; hence `sync_timeout`.

## The window

`SendQueue` was indexed by sequence, so one held message kept a slot for each later one. It now drops completed entries in bulk and finds a sequence by its distance from
the end, or else by bisection. The slow `try_send` with 64,000 unordered messages came from counting 32,000 intervals at each call: equal messages overtook each other
alternately. The counts are now kept, and overtaking stops at 1,024 intervals.

Outcomes can arrive for messages that are not yet read, after a restart. They are kept as runs until the tags are there.

## Drain rate

`pullwire-backlog-benchmark`, 17,500-byte messages, loopback, on a machine with a load average of 47 to 60. MB/s, in alternating pairs:

| Change | Before | After |
| --- | --- | --- |
| No `POSIX_FADV_WILLNEED` for the next segment | 576, 350, 313 | 869, 569, 481 |
| Reads of 8 MiB instead of 2 MiB between commits | 556, 461, 506, 892 | 699, 659, 876, 1,018 |

I expected the prefetch to help. It allocates and zeroes the pages on the outbox thread (17% of all samples), and this disk's read-ahead is 8 MiB anyway. On a disk with
the usual 128 KiB the result may differ. The second change matters because reads and commits take turns on one thread. The same messages from an outbox in memory
made 606 to 791 MB/s in these runs, with the application's copy included, so the true limit of the link is not known. A plain read made 1,900 to 2,600.

With 2 MiB reads, 5,000,000 messages of 1 KiB (5.3 GB) had a peak RSS of 60 MiB, opened in 45 ms and drained at 236 MB/s. 20 GB was not run.

The commit path against the release, `pullwire-outbox-benchmark` with 600 outboxes at 3,000 messages/s: p50 1.9, 2.2, 1.3 ms before and 2.5, 1.8, 2.6 after; p99 19, 14, 4 before and
12, 7, 55 after. The load on the machine hides any difference; it needs a quiet run. A commit now makes about eight more `stat` calls.

## Values that recovery accepted and could not read back

The store fuzzer found outboxes that opened, confirmed a commit, and did not open again. All need a frame with a valid checksum that the
library does not write, so random damage does not cause them. The common root: the writer continues from a recovered value that nothing had checked.

| Value | Effect | Now |
| --- | --- | --- |
| A commit's version or magic | Only the headers at offset 0 were checked, but the next frames copy the *last* header. | Every replayed frame is checked, and has the version of the frames before it. |
| Generation 2^64 - 1 (9 inputs in 155 s) | The next checkpoint had generation 0 and lost against the stale frames. | No checkpoint follows it. The log appends, as on a full disk, and is refused if it needs a checkpoint. |
| Sequence 2^62 - 1 (found by reading) | The checkpoint stored a next sequence above the decoder's limit. | A sequence is less than the limit of a range's end. |

A lower limit on the generation in recovery would only move the fault to that limit; the writer has to stop.

## Recovered outcomes after `connect`

A Python test sometimes found no completion after `connect` and `flush`. The core had the recovered outcome, so `flush` returned, but only the
I/O thread moved it to the queue that `poll_completions` reads. `connect_group` and the damage report of `open` had the same race. All three now
publish the core's output before they return. With 20 starts each, the tests of all three failed in their first run without that.

## 20 GB on an idle machine

`pullwire-backlog-benchmark` on a 6-core VM, built at 3ac8cea, one run each.

| | 1,150,000 × 17,500 bytes | 5,000,000 × 1,024 bytes |
| --- | --- | --- |
| Peak RSS, fill; drain | 54; 33 MiB | 62; 61 MiB |
| Opening after the kill | 43 ms | 35 ms |
| Drain; a plain read; unordered from memory | 307; 267; 178 MB/s | 137; 336; 32 MB/s |
| On the disk afterwards | 32 MiB | 32 MiB |
| Messages/s with none held; with the first held | 10,178; 10,378 | 31,201; 31,852 |

`dd` read 4 GB from that disk at 918 MB/s, so the disk's limit is uncertain.

## A disk of 100 operations per second

The same VM, 200 messages/s, p99 in ms of three alternating runs. The baseline is `benchmarks/journal_baseline.py`, which writes one block per
commit and no payload.

| | pullwire | Baseline | Release 0.1.0 |
| --- | --- | --- | --- |
| The outbox alone (`pullwire-outbox-benchmark`) | 168, 176, 168 | 98, 99, 99 | |
| Both stores on that disk (`scenarios/direct/slow-disk.toml`) | 527, 398, 394 | 405, 387, 393, the sum of two journals' p99 | 349, 388, 299 |

The outbox takes 1.7 times the baseline, against a limit of 1.5, and the whole path is slower than the release's. I did not look for the cause. Receipts were not timed alone.
