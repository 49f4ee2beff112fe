# Files over messages

`pullwire send` must exit with 0 only when a file is safe at the receiver, for files of any size, through
a crash of the receiver at any point.

## Every step can be repeated

A file is cut into parts of 1 MiB with a transfer id and an offset. The receiver writes each part into a
partial file and syncs it before it consumes the message; the last part renames the file. Holding all
parts unsettled until the end would deadlock on a file larger than the send buffer.

The receipt follows the rename, so after a crash the last parts can come again with no partial file.
Rejecting them reports a failure for a file that arrived. Accepting them because the name exists, or because
its size and tail match, confirms an older file of that name. So the last part carries the SHA-256 of the
whole file, and the receiver hashes the destination only in that case or on a name collision. The same
check makes sending a directory twice harmless.

A temporary failure keeps the messages and retries that sender after a second. `release()` would not do:
later messages of the sender have already been handed over. With a 12 MiB tmpfs filled during a 9 MB
transfer, the receiver logged ENOSPC twice and finished with an identical file once space was freed.

## Syncing small files

At 2 KiB the command was the slowest interface: about 2,300 files/s, against 130,000 messages/s for the
library. A script that only creates, syncs and renames files, on ext4 on a virtual disk that other work
was writing to, gave (files/s, median and range of five runs):

| Method | First series | Second series |
| --- | --- | --- |
| One file at a time | 172 (105 to 364) | 239 (94 to 633) |
| 64 files, then `fsync` each | 454 (253 to 1,869) | |
| The same, starting write-back first with `sync_file_range` | 451 (256 to 3,616) | 279 (236 to 2,152) |
| The same, also waiting for the write-back | 418 (257 to 1,392) | |
| 64 files, one `syncfs` | 2,380 (85 to 4,211) | 3,163 (1,605 to 3,498) |
| 64 files, `fsync` on 64 threads | | 2,506 (2,270 to 2,794) |

`syncfs` had the best median and the worst run, as it waits for every other writer's data. I expected
concurrent syncs to give the command the script's ninefold gain. They did not. With
`compare_interfaces.py --only "send and receive" --sizes 2048`, three alternating runs each:

| Target | Serial, with `sync_file_range` | One thread per file | 16 threads |
| --- | --- | --- | --- |
| ext4 | 3,189, 2,619, 3,118 | 3,145, 3,294, 3,577 | 2,770, 3,381, 3,375 |
| ext4, earlier series | 3,389, 2,979, 3,604 | 2,864, 2,812, 3,169 | |
| ext4 beside a writer that syncs 16 MiB in a loop | 1,888, 2,135, 1,890 | 2,821, 2,427, 2,321 | 2,405, 2,000, 1,453 |
| The same, earlier series | 1,441, 1,669, stopped after 25 s | 2,205, 2,212, 2,250 | |
| tmpfs | 22,740, 20,022, 17,291 | 4,996, 5,518, 5,260 | 10,137, 10,502, 9,632 |

On a quiet disk all three are equal within the noise. One thread per file stays, because it is 1.3 to 1.4
times faster on a busy disk and had no bad run. It loses fourfold where a sync is free, since starting the
threads then dominates; a persistent pool or io_uring would remove that, and was not tried. The cause of the
run that was stopped is not known; the script's slow runs suggest the disk. The gap to the library remains.

## Arguments

Options are declared once, for CLI11 and for TOML, because CLI11's own configuration reader reports no
line numbers. Positional arguments bypass CLI11: version 2.1 splits a value such as `[a,b]`, which is a
valid file name, and refused the arguments after `--` of a subcommand. A rate needs a unit, and `Mb` is
refused, since reading bits as bytes would set a budget eight times the link.
