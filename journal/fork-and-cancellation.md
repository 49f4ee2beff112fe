# `fork`, thread limits and cancellation

**`fork`.** A Python child that only called `sys.exit()` sealed a packet with its parent's next nonce, and a
child's `send` took the parent's next message id. Two mechanisms, each in one place:

- Every descriptor of an endpoint or store is opened through `UniqueDescriptor::open_private`. A fork handler
  points all of them at nothing. No packet or write can then leave a child, whatever code runs, and it keeps no
  port or `flock` alive. Closing them instead would let the child's destructors close unrelated files.
- A counter of forks marks each runtime as inherited. The public calls return `closed`, and the destructors
  leak, because the threads are gone and any mutex may be locked.

Aborting on use would have taken one line, but leaving a `with` block in a child is a use. `fork` also waits until
no library thread is inside OpenSSL, so that the child can open endpoints of its own. The test for kept ports
found that my first version had missed the UDP sockets; the other tests passed without them. The connections
of libpq and SQLite are not covered: a child never uses them, but it holds their descriptors until it execs.

A shared mutex first kept `fork` from seeing a descriptor that was open but not yet listed. glibc lets only the
locking thread id unlock it, so the child constructed it again. ThreadSanitizer does not see that, and reported a
read lock of a write-locked mutex in every child that opened an endpoint. Now a plain mutex, which the child can
unlock, protects a count of such descriptors, and `fork` waits for zero. Holding that mutex across `open` and
`close` would be simpler, but one hanging disk would then block every endpoint.

**Thread limits.** Workers started with their first task, on a library thread, where the only answer to a
failure is to abort. They now start in `open`, which can fail cleanly. Pools still grow on demand, and a
task waits for an existing thread if they cannot.

**Cancelling an asyncio `send` after acceptance** lost the id, so a retry arrived twice. None of these was built:

| Option | Why not |
| --- | --- |
| Withdraw the message | Races with the sync and the transmission; needs a general `cancel` |
| Only attach the id to the `CancelledError` | The obvious retry loop stays wrong |
| Recognize the retry by its tag and payload | Swallows a later, equal message |
| Ignore the cancellation | A loop of sends could never be cancelled |

So `send` finishes, and repeats the cancellation at the task's next wait if it is still requested. The price is
that a timeout does not end a wait for a full disk; a second cancellation does, with the id.

**Error messages for Go.** A status cannot carry a message without breaking `status == PULLWIRE_TIMEOUT`. The
`_with_error` variants are generated from `pullwire.h`, so that no new call can lack one.
