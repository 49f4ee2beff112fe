# The Go module

**Problem.** Go users had one example of raw C calls, and could not run the transactional consumer. The module must follow Go's conventions,
survive any misuse without a crash, and reach 70% of the C++ rate.

## Decisions

| Decision | Rejected alternative |
| --- | --- |
| `Send` is `try_send` and a wait in Go. One goroutine polls each sender, and semaphores admit 12 further calls into C. | A blocking C call takes a thread for each goroutine, and cannot see a context. Short timeouts would abort durable sends, and restart a flush forever. The C ABI therefore got `pullwire_flush` and `pullwire_sender_abort_unstored_message`. |
| Every callback of the application runs on a goroutine of its own, and the library's thread stops waiting for it at `Close`. | `runtime.Goexit` on a thread that C created ends the process, and a callback that closes its endpoint would deadlock. |
| Payloads are copied into Go's memory. | A slice of C memory crashes the program if it is used after settlement. The receiver reaches the C++ rate with the copy. |
| Endpoints have no finalizer. Messages have one, which releases them. | A finalizer would close a consumer whose `main` keeps no reference to it. |
| The library always uses explicit acknowledgement, and Go acknowledges a report after `HandleEvent` has returned. | The poll that follows a report comes before its handler has run. |
| `HandleCompletion` exists beside `ReceiveCompletion`. | With only the latter, the example gateway needed a second goroutine and 49 lines. |
| In a group, key 0 is a key. | With an optional key, a forgotten flag or the account 0 would silently give up the order. |
| One package, which links `libpullwire_postgres`. | C types do not cross packages, and both libraries are in one Debian package. |
| The tests are outside the module, and use Go's race detector. | Their drivers would be dependencies of the module. The sanitizer presets build no Go program. |

## Speed

Figures are thousands of messages a second at 2 KiB, from `benchmarks/compare_interfaces.py` on 32 otherwise idle vCPUs, in three runs.
The first version reached these shares of C++, in runs of 3 s:

| | Go, 2 KiB | Go, 1 MiB | Java, 2 KiB | Java, 1 MiB |
| --- | --- | --- | --- | --- |
| Sender | 31, 40, 28% | 76, 76, 83% | 62, 50, 46% | 104, 105, 126% |
| Receiver | 105, 92, 82% | 98, 97, 118% | 77, 81, 115% | 85, 92, 103% |
| Consumer | 55, 60, 61% | 78, 96, 79% | 61, 62, 66% | 76, 89, 58% |
| Consumer with lib/pq | 49, 56, 47% | 65, 85, 64% | | |

### The sender

The C++ program sends and polls on one thread. In Go, the sending goroutine, the polling goroutine, the acknowledging goroutine and the I/O thread
compete for the sender's lock. The send buffer never filled, and three quarters of the sending goroutine's time were in calls of over 20 µs.
These runs took 2 s, and C++ had 187, 197 and 173.

| Change | Go | Java |
| --- | --- | --- |
| None | 77, 65, 66 | 89, 94, 101 |
| A thread that waits for completions does not end another thread's `SendBatcher` series | 73, 77, 93 | 113, 113, 83 |
| A pause of 1 ms after a poll with 16 completions, alone | 104, 109, 111 | |
| Both, which is what the module does | 118, 110, 118 | |
| Both, with a pause of 0.2 ms | 98, 86, 91 | |

**Wrong guess.** I expected the first change to close the gap, because each poll flushed the batch. A count showed over 20 messages for each system call even without it.
On a loaded machine, these showed no gain: waiting on the descriptor, a pause of 4 ms, `runtime.LockOSThread`, `GOGC=off`, and turning off the trimming of `malloc`.

**Not tried:** a C call that sends several messages under one lock. It is the likeliest way to the C++ rate.

### The consumer

PostgreSQL needs 29 µs for a row from either language, but the Go process needed 39 µs against 8 µs, and `database/sql` does not overlap the two.
`GOGC=1000` halved the Go process's time on a loaded machine, which points at the buffers that the drivers grow for each statement. C++ had 32, 28 and 31.

| Way to insert | Go |
| --- | --- |
| `InsertRows` | 21, 15, 20 |
| `InsertRows` with `GOGC=1000` | 22, 19, 19 |
| `COPY` of pgx through `UseDriverConn` | 25, 19, 23 |

Statements of 8 to 64 rows instead of 512 were slower on a loaded machine: 11 against 17. Arrays, which the C++ consumer sends, have no encoding that both drivers accept.

**The target is missed** at 2 KiB: the Go sender has about 60% of the C++ rate, and the consumer 60% without `COPY`.

## A lock that outlived `Close`

One of 30 runs of the tests got `storage_locked` when it reopened an outbox. Other tests start children meanwhile. `os/exec` runs no `pthread_atfork` handler, so a child shares the
directory's descriptor, and with it the lock, until its `exec`. The library now unlocks before it closes. A test with a copy of the descriptor fails without that.

## An outcome that the example printed twice

The gateway example ended with `Shutdown` alone. In 8 of 470 runs on a busy host, the next start printed a recovered outcome again, because the process had exited before its last acknowledgement
was stored. With a deferred `Close`, none of 720 runs did. The acknowledgement came after the native close, and nothing waited for its write.

A further native `close` now waits up to 1 s for that write. `Shutdown` calls it after the handler, `Acknowledge` calls it for the last outcome of a stopped sender, and Python's exit handler
already called it. The example again ends with `Shutdown` alone. Java's `close`, `pullwire_sender_free` and the C++ destructor already waited.

| Rejected option | Reason |
| --- | --- |
| `Shutdown` also closes | Outcomes could no longer be received and acknowledged after it. |
| Each acknowledgement after the close waits for the disk | A loop over the remaining outcomes would take one sync for each. |

A first test reopened the outbox after `Shutdown`, and mostly passed without the change, because opening takes longer than the sync. The tests now probe the directory's lock.
