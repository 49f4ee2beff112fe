# The log: two files that take turns

## Problem

The outbox and the directory receipt store need the same thing: an atomic, synced append, bounded
space, and recovery that tells a write that never finished from confirmed data that was damaged.
The outbox is on the latency path twice per message.

## Layout

| Option | Verdict |
| --- | --- |
| SQLite or LMDB | A dependency of the core library, and 707 or 533 µs per commit against 160 µs for an overwrite and `fdatasync` (measurements made before the design). Neither checksums its main file. |
| Numbered segments, deleted when dead | Every append grows a file (431 µs against 160), every rotation needs a directory sync, one old pending message pins all later segments unless it is copied, and a deleted last segment is invisible. |
| One ring file | Needs a head pointer that is updated separately, and cannot grow with a backlog. |
| **Two files, checkpoint into the other** | Chosen. After one lap every write overwrites allocated blocks. No directory operation after creation. A missing file is always an error. |

The checkpoint is cheap because the live state is already in memory: the sender holds every pending
payload, and the outbox only keeps references. It is due at four times the state, so it adds at
most a third to the bytes written, and it shares its sync with the commit that triggers it. The
cost is a pause in proportion to the state when a backlog has drained to a quarter.

Overwriting leaves old frames behind the tail, so each header carries the log's random identifier,
its generation and its own offset. Frames are padded to 4096 bytes; otherwise a torn write could
destroy the confirmed end of the previous frame.

## Torn tail or damage

One frame is one commit, and the next is written only after the sync. So any intact later header
proves that the bad frame was confirmed. That leaves the last frame, where both look alike. After
each sync the log therefore writes an unsynced *seal* where the next frame will go. A seal survives
every kill, and any power loss that comes after write-back.

The same hole exists one level up: if the newest checkpoint is unreadable, recovery would fall back
to the other file, a silent rollback. Hence the *retirement* marker, written over the old
checkpoint.

## What a failed sync leaves behind

On Linux a failed `fdatasync` may mark the pages clean. They stay readable, and the next sync
succeeds without writing them. Three consequences:

1. A retry writes the whole frame again, at the same offset.
2. A restarted process can read a frame that is not on the disk. Syncing at open is not enough;
   the last frame is written again unless a later header proves it durable.
3. The reverse: the disk holds a complete checkpoint whose sync reported failure, and the cache
   holds a second, torn attempt. Recovery picks the old generation, appends, confirms; after a
   power loss the forgotten checkpoint wins. So opening also retires the spare file and syncs it.

My first plan for 2 was a fresh checkpoint at every open. That is wrong: if the generation just
read exists only in the cache, the new checkpoint overwrites the only durable one.

## Does the test notice?

`tests/store/crash_test.cpp` runs 300 seeds of 60 commits per store on the fake disk, with faults
during recovery too. I removed one safeguard at a time:

| Removed | Caught by |
| --- | --- |
| The sync | both crash tests |
| Rewriting the last frame at open (sync only) | both crash tests |
| The retirement at open | the outbox crash test, first at seed 169 |
| The directory sync at open | both crash tests |
| The generation check | both crash tests |
| The body checksum | both crash tests, and the flipped-byte test |
| The seal | the flipped-byte test |
| The retirement after a checkpoint | `DoesNotFallBackToTheOlderFile` |
| A flag that forced a failed checkpoint to be repeated | nothing |

The last flag was redundant: a failure changes neither the end offset nor the state, so the
checkpoint stays due. It is gone.

## Write path

Threads that each overwrite their own file and sync, for 1.5 s, one run each, on the development
VM (ext4, one virtio queue) while other builds ran:

| Commits/s | 1 writer, 20 KiB | 600, 4 KiB | 600, 20 KiB | 600, 256 KiB |
| --- | --- | --- | --- | --- |
| buffered, `fdatasync` | 5,166 | 17,067 | 18,538 | 10,204 |
| the same with a seal (chosen) | 5,483 | 16,240 | 16,895 | 7,447 |
| `O_DIRECT`, `fdatasync` | 6,240 | 22,503 | 22,646 | 6,263 |
| `O_DIRECT`, `O_DSYNC` | 5,428 | 23,560 | 18,375 | 6,034 |
| `O_DIRECT`, no sync at all | 10,414 | 27,537 | 24,266 | 6,962 |

I expected bandwidth to be the limit. It is requests: about 25,000 a second even without a flush.
For one writer, which is how a gateway runs, the seal costs nothing measurable and `O_DIRECT` saves
30 µs. With 600 writers `O_DIRECT` gains a fifth to a third on small commits, loses on large ones,
and would need an aligned copy of every payload and a real request for each seal. It stays out.
