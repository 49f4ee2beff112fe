# One command runs a group on one host

`pullwire cluster` forks its members from the command itself, and runs a PostgreSQL server of its own.

## The problem

A group on PostgreSQL is the real deployment, but the README had none. To try a gateway against one, a user needed a database, certificates and a compiled aggregator. The packages contain no example program.

## Options

| Question | Option | Result |
| --- | --- | --- |
| The members | A script around `examples/ledger` | Not built. It needs a compiler, and that table's key rejects a client's second message with the same tag. |
| | Threads of one process | Not built. A user could not kill one member. |
| | Forked consumers | Chosen. It uses the lab's `ChildProcess`, so nothing outlives the command. |
| PostgreSQL as root | A user namespace, as in the lab | Not built. Containers commonly forbid it. |
| | `nobody`, with the data directory's path | Not built. That user cannot search `/root` or a temporary directory of mode 0700. |
| | `nobody`, with the directory as `/proc/self/fd/N` | Chosen. It needs no access to the ancestors. |
| Access | A Unix socket | Not built. Its path has at most 107 bytes, and pgjdbc cannot use it without another library. |
| | TCP with `trust` | Not built. Every local user would be a superuser. |
| | TCP with a random password | Chosen. |
| Readiness | `postmaster.pid`, as `pg_ctl` reads it | Chosen. A connection could reach another server on that port. |

`initdb` fails for a user id without an entry in `/etc/passwd`. The command then quotes that error.

## What running the manual showed

The guide and the procedures ran on seven hosts in network namespaces, from the Debian packages.

| Run | Result |
| --- | --- |
| The guide, with a killed member, a restart of PostgreSQL and a killed gateway | 3,000 rows, no violation |
| The upgrade from 639a5f2 with 602 pending messages and 893 rows, and the way back from the backups | 3,000 rows and no violation, both times |
| nginx with one port for each member, and two of three members killed | 3,000 rows, no violation |
| nginx with one port for all | Deliveries continued within about 0.2 s of a kill, but 27 s after a cut link. One run each. |
| fscrypt on ext4, with pending messages | 1,000 rows, no violation. A payload from before the encryption was still on the disk, and one from after it was not. `tune2fs` failed on the mounted device. |
| Podman | The image was built, on a Debian 12 base from mmdebstrap. `podman run` failed, because crun does not support that machine's hybrid cgroups. |
| LUKS | Not run: the kernel had no device-mapper. |
