# The identity of a file

The library's promises are about messages. The command cut a file into messages under a random id per
run, so none of them carried over to files. Ten reproduced faults had three roots: a file had no identity
beyond one run, nothing verified what was published, and `--remove` trusted a `ctime`. When the tests of
`tests/command/test_{repeats,removal,environment,reload}.py` were first written, 50 of the 54 that run the
command failed on the previous release; the other four guard against overcorrection.

## Who remembers that a file was sent

| Option | Result |
| --- | --- |
| The sender marks the file (extended attribute, side file) | Closest to the library, where the sender sets the flags, and it would survive a wiped receiver. But a plain `send` may not write to its sources, and rerunning a failed `send` is the common case. Not built. |
| The outbox | Optional, and holds only a window of a large file. Used as an addition: an input whose last part is in the outbox is adopted, not sent again. |
| The id is the content's hash | Needs a pass over the file before its first byte leaves, and makes two equal heartbeat files one. |
| The id comes from the inode, and the receiver remembers it | Chosen. |

The transfer id hashes the name, inode, size, `mtime` and birth time. `ctime` is out, because unlinking
another hard link changes it. The device number is out, because a reboot can change it. The id that a
program sees also hashes the SHA-256, so a rewrite with a restored `mtime` is a new file. That id needs no
state at either end. It replaces the message id in `PULLWIRE_MESSAGE_ID` instead of getting a new variable:
programs that follow the documentation already deduplicate on that one.

A deterministic transfer id had two gains that I had not planned. A sender in a crash loop reuses one
partial file, where it left one per start. And the receiver can derive the id of the file that is already at
the destination: if it equals the incoming one, the source *is* the destination, and `--remove` must not
delete it. The first 8 bytes leave the birth time out, so that this also works through NFS. The alternative,
always replacing an identical destination so that the sender sees a change, makes `--watch` loop for ever.

A repeat is run again with a flag, not dropped. Dropping would answer `delivered` to an operator who resends a file on
purpose after restoring a database. Only the *same message* is answered from the history, with its first verdict.

The history is one SQLite table beside the receipts. Empty marker files would cost an inode per file for
90 days. The library's log keeps its whole state in memory.

## An outbox that ends inside a file

After a kill, the outbox may hold the middle of a file, or, if all that was read was delivered, nothing. Only
`last_stored_tag` is left then. So each tag carries 57 bits of identity and the kind of part. The next run
stores an abort part behind a file that was cut off. That frees the partial file, and its completion is the report, so
a second kill cannot lose it. I first wanted the receiver to find unfinished files by stream; a crash between its
deletion and its receipt would have made the repeat answer "nothing was unfinished".

## Closed

A read lease fails while any process has the file open or mapped for writing. A scan of `/proc` sees only one user and one
PID namespace, inotify knows nothing from before the start, and a quiet period is exactly what a paused writer defeats. Where
a lease is not allowed, the file is refused with an error that names `--assume-closed`. That breaks some working
setups, but the alternative deletes data.

Between the last check and `unlink`, a producer can rename a new file to that path. So the file is first renamed to
a hidden name under the lease, and checked there. A staging directory would need `mkdir`, which fails on the full
spool disk that most needs the removal.

## Ctrl-C on a pipeline

The kernel signals a process group member by member, so the producer can be dead, and the pipe at its end, before
`send` has its own signal. After the end of a pipe, `send` now waits 50 ms, calls `setpgid` without effect because
that takes the lock which the signalling holds, and looks for signals before it submits the last part. SIGHUP needed
its own rule, since it means "reload": it stops the transfer only if the pipe's writer ended with it.

## What the audit found

`tests/audit/run_command_audit.py` found two faults in the new code that the directed tests had missed.

- In the first 6 seeds: a program ran, the receiver was killed, the spool file was damaged, and the piped file was
  reported `rejected`. A rejection after a possible hand-over must be `unknown`. The logs of the same run showed that
  the history's checkpoint kept the receiver from starting on a full disk, which only its own expiry could have freed.
- In 10 of the next 40 seeds: a kill left a delivered file under its hidden name, a new file took the real name, and the
  restart restored the old one as `NAME~1`, which is another file. I had guessed that this needs two rare events; the
  first is not rare when kills come at system calls, and the second is what a spool does. It now keeps its name and id.

After those fixes the same 40 seeds passed, and so did 60 and 40 further ones as the receipts and the outbox changed
beneath. Those 140 runs had about 10,000 signals, full disks and damaged partial files, and 60,000 files. The previous
release failed 4 of 4 seeds: with a program, it removed files that were never taken, took content that no producer had
completed, and repeated files unflagged. The audit cannot cut power; a directed test checks the order of the syncs instead.

## What it costs

Seconds for one `send` into a directory on ext4, over loopback, three alternating runs. The machine's load average was above 40 on 32 cores, so
only the direction is reliable.

| Input | Before | After, waiting for the output after each line | After, waiting once per batch |
| --- | --- | --- | --- |
| 5,000 files of 2 KiB, first series | 1.69, 1.68, 1.73 | 2.27, 2.56, 3.87 | |
| The same, second series | 3.73, 1.38, 2.24 | | 2.56, 2.86, 1.81 |
| One file of 512 MiB, first series | 1.56, 1.43, 1.22 | 1.86, 1.95, 2.26 | |
| The same, second series | 0.85, 0.93, 0.63 | | 1.18, 1.28, 1.04 |

A large file pays about 0.35 s per 512 MiB for being read back and hashed. Hashing the parts as they arrive would hide that, but it would verify
what was received, not what is in the partial file, and the reproduced fault was damage to that file. A batch of small files pays
for one commit of the history and one more directory sync.
