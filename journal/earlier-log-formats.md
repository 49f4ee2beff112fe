# An earlier log format is imported whole or refused

An outbox of log format 1 or 2 becomes format 3 when it opens, and if it is damaged the opening fails and changes nothing.

This supersedes the salvage of [bugs/old-outbox-damage-refused.md](bugs/old-outbox-damage-refused.md) and [bugs/old-outbox-changes-ids.md](bugs/old-outbox-changes-ids.md).

## The problem

Those formats have one checksum for each frame, and state a stream only once. Salvage had to guess what a damaged frame had held. Five tests showed the results: a checkpoint's messages were lost without a report,
messages were sent or confirmed in another stream, intact messages were withheld, and a full disk stopped the drain. Withheld messages went to a quarantine, which failed every later `send`.

## Options

| Option | Result |
| --- | --- |
| Parse damaged frames more carefully | Each earlier fix did so. One flipped bit can turn a stream start into another valid record. |
| Import whole or refuse | Chosen. It deletes 80 lines. Release 0.1.0, which wrote these logs, refused them too. |

In the prototype, 3,399 of 3,692 bit flips in five fixtures were refused without a changed byte, and 293 gave the intact state. `EarlierOutboxFormat` repeats that, and also zeroes each block, crashes at each
disk operation of the import, fails its writes and syncs, and fills the disk. It replaces the five known issues and `ALostMessageOfFormat2CostsNoOutcomeOfAnother`.
`LostFramesOfFormat2AreRefusedWithoutAChange`, `DamageIsRefusedUntilTheBackupIsRestored` and `OutboxWithDamageToItsLastCommitIsRefused` replace the tests of the salvage.

## Truncation

A cut that removed the seal of format 2 opened as an empty outbox. That release preallocated 1.25 MiB in both files, so a file that ends before its seal, below that size and
below the other file's, is now refused. `TruncationIsRefusedOrHarmless` failed on three of five fixtures before. An intact log looks so only after a failed preallocation, together with a power loss just after a checkpoint or a disk that has no block left for the seal.
An independent tester (a model) ran 87a8676 on a tmpfs of ten sizes. The two that ended with the checkpoint, 1280 and 1284 KiB, were refused, and opened whole once the file was extended.
The refusal stays, because it loses nothing and a cut has the same bytes. Its message names the remedy.

A larger checkpoint extends its file, and the seal behind it is not synced, so a power loss leaves the same bytes as a cut there. Format 1 preallocates nothing, appends each commit over
its unsynced seal, and writes the other file only at an opening or a checkpoint, without an offset. A cut behind its checkpoint is therefore byte for byte what a crash during that commit leaves, and cannot be refused. It is [reported](bugs/cut-old-outbox-unreported.md) instead.

## Costs

A damaged old outbox needs its backup. On a full disk the opening fails until there is room for one checkpoint. Both errors say what to do.

A quarantine that release 0.2.0 has stored stays readable. `send` does not delete it, because its messages may be the only copy of a pipe's data. It reports them with advice that the command can follow, and exits with 1.

Two reproductions assert what this rule replaces. `known/damaged_old_outbox_refused` expects a salvage; `ZeroedBlockIsRefusedOrHarmless` replaces it. `operations/upgrade_full_disk_never_drains` expects
an old outbox to open on a full disk; `FullDiskDuringTheImportLosesNothing` replaces it. Neither replacement allows a lost or renumbered message.
