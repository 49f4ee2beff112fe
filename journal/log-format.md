# The log: two files that take turns

The outbox has since outgrown the assumption that its state is in memory: see `outbox-segments.md`, which also
reverses the decision to ignore a seal past the end of the file.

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
and would need an aligned copy of every payload and a real request for each seal. It stayed out of format 1.

## Format 2: the seal gets its own block

That verdict missed the write-back throttle: with 600 outboxes on a disk, direct writes take p99 from 238 to
75 ms at 12,000 messages/s (`durable-measurements.md`). The seal was in the way. A direct write must first flush
the dirty page that it overwrites, which made it slower than buffered writes (12,990 against 16,369 commits/s).

| Where to put the seal | Verdict |
| --- | --- |
| Nowhere, or only when the log is idle | After a kill, damage to the last commit would look like a torn tail. |
| In the spare file's retirement frame | No new version, but a copy of a store in use would pair a later seal with an earlier log, and be refused. |
| An extended attribute | Restoring with `cp` over the existing file keeps the newer attribute. |
| **The block after the checkpoint** | Chosen. A sequential copy reads it before the commits, and offset 0 still tells an older build the version. |

`O_DSYNC` syncs only the range of its write, so the seal stays dirty in the cache and costs no request. A version 1
log goes on as version 1 until its next checkpoint, so opening needs no space and has no migration step that could
be interrupted.

The old seal had also overwritten a torn frame's header, though without a sync. A commit whose sync failed could be
complete on the disk, torn in the cache, dropped by recovery, and back after a power loss. Opening now erases that
block durably.

Another model's review of the first version (0b1df55) on real ext4 found two mistakes of mine, both fixed in 87a8676:

1. **Confirmed commits were lost** if a backup was restored with `cp`, opened, written, and power failed within the
   write-back delay. Format 1's `fdatasync` had synced the restored bytes by accident; a range sync does not. The
   fake disk's restore was always durable, so no test saw it. Opening now syncs both files.
2. I counted it as a gain that the seal reveals a file that was cut short. But `tar` and `pullwire inspect` take the
   size first, so a healthy, growing log looked cut: 18 to 20 of 20 copies were refused. A seal that points past the
   end of the file is now ignored, and 0 of 20 are.

| Removed | Caught by |
| --- | --- |
| Erasing the dropped header | `AFrameThatRecoveryDroppedDoesNotReturnAfterAPowerLoss` |
| The sync of the retirement at open | the same test; the crash test's 300 seeds no longer reach it |
| The seal | the flipped-byte test |
| The sync; rewriting the last frame at open | all three crash tests |
| Version 1's seal position; the new version in a checkpoint | `OutboxMovesToTheCurrentVersionAtItsNextCheckpoint` |
| The sync of the active file at open | `KeepsCommitsToABackupThatWasRestoredWithoutASync` |
| Ignoring a seal past the end | `OpensACopyThatEndsBeforeTheOffsetInItsSealUnlessItIsDamaged` |
