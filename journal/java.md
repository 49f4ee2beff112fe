# The Java library

## Problem

Java had one example gateway, of 213 lines of raw JNA calls with the C structs copied by hand, and could not run the transactional consumer. The library had to be safe against
every misuse that Java allows, and to reach 70% of the C++ rate at 2 KiB and 1 MiB. The JDK is 17, whose foreign function API is still an incubator module.

## JNI, not JNA

At 190,000 messages/s, a message has about 5 µs. The table has thread CPU time in ns, in three rounds after a warm-up, on 32 cores with a load average of 96. A second run
gave JNA 107 to 112, 1,789 to 1,807 and 2,341 to 3,425.

| Operation | JNA 5.13, direct mapping | JNI |
| --- | --- | --- |
| An empty call | 65 to 69 | 15 |
| One callback, which the C ABI makes for each completion | 920 to 1,019 | none: the glue fills an array |
| Reading a completion's struct | 2,567 to 3,268 | 748 to 774 as a record with its strings; 265 to 493 once the encoder reserves its buffer |

JNA's `Structure` and callback alone would take 70% of that time. Reading raw offsets would be fast, but Java would then hold the layouts, which only a test could check. With JNI the
compiler has the headers. Two more things need native code in either case. The log callback must not block, so it cannot enter a JVM that may be at a safepoint. And library threads
block all signals, whereas Java code needs SIGSEGV for its safepoints and null checks, so each call into Java unblocks it first. The consumer blocks it again after each `apply`.

The price is a native file for each architecture. The jar contains it, linked statically like the wheel, so the Java classes and the C structs cannot be of different releases.

Three checks replace a layout test. Each JNI signature is derived from the C++ types, so a declaration that differs fails at load time. Each field travels with its name, which the other
side compares. `AbiTest` reads the headers, and fails for a field or an enumerator that Java lacks. Its first catch, minutes after it was written, was the four `member_*` options.

## Every outcome goes to one handler

| Design | Why not |
| --- | --- |
| Polling and `acknowledge()`, with futures that take their completion out of the queue, as in Python | `deliver(...).thenAccept(...).cancel()` cancels only the dependent stage, and a `get` that times out drops the future silently. In both cases the source completes, and nobody sees or acknowledges the outcome. |
| The same, with unacknowledged completions requeued by a `Cleaner` | Outcomes would repeat at times that the garbage collector chooses. |
| **A required handler, whose return acknowledges; futures only notify** | Chosen. A completion is a plain record, and no sequence of calls on a future can lose it. |

These were rejected on paper, and not built. A failed outcome is retried beside the later ones, and does not block them: a handler that sends again into a full buffer would otherwise
keep that buffer full for ever.

## Waits are in Java

A native `send` cannot be interrupted. Splitting it into short calls fails with a directory, because each timeout aborts a message whose sync takes over 250 ms. So `send` calls `try_send`,
and waits in Java for the events `writable` and `stored`, with a fair lock for each connection so that small messages starve no large one. A polling thread that runs no user code takes
those events. This also makes `deliver` simple: its future is registered under a lock that no blocking call holds.

The native endpoints always use `explicit_acknowledgement`. That thread polls all the time, and a poll would otherwise acknowledge a report that the handler has not seen.

## Closing

The close runs on a background thread, and the caller waits for it with a bound. An unbounded wait deadlocks in a common case: a callback calls `System.exit`, which waits for the
shutdown hook, whose `close` waits for the callback. The library has no hook of its own, because it would run beside the application's and cut its drain short.

`close` first writes the queued log lines. Without that, a program with no event handler could exit before its only report of `storage_damaged` was printed.

## An exhausted heap

Java first took the native completions as a `long[]`. With a full heap, a test lost 2 of 500 outcomes, and the polling thread died while it logged the error, because loading a string literal
allocates. Retrying the hand-over in Java was rejected: an executor can throw after it has queued a task, so a retry could free a completion twice. The completions now stay in a native queue,
of which Java decodes copies, and each task names the position up to which it works. Every step can therefore be repeated. Events stay in the native context until they are queued.

A send allocates its `MessageId` after the library has accepted the message, so its `OutOfMemoryError` leaves that in doubt. The outcome still comes.

## Statements end with `apply`

Only the connection was guarded at first. A thread that still used a statement after `apply` had thrown wrote 376 rows in 20 s, in auto-commit mode or in the next batch. Closing the
statements alone leaves a race with a call that has passed the driver's check. So each is a proxy, and the end of `apply` waits for their running calls.

## Metrics

The series were built inside the prometheus-cpp collector. They moved into the library, with a text formatter that a test compares with prometheus-cpp's, so that Java and Go
neither copy them nor link that dependency.

## Speed

`benchmarks/compare_interfaces.py` on a quiet machine, three runs of 3 s, as a share of the C++ rate, before the pacer and the reserved buffer:

| Size | Sending | Receiving | The consumer |
| --- | --- | --- | --- |
| 2 KiB | 62, 50, 46% | 77, 81, 115% | 61, 62, 66% |
| 1 MiB | 104 to 126% | 85 to 103% | 76, 89, 58% |

[bindings.md](../docs/bindings.md#speed) has the current figures. The experiments below ran on 32 cores with a load average of 35 to 100, so only large differences count.

**Sending.** Four threads share the sender's lock, against two in the C++ program, and the less loaded the machine was, the smaller the polls became: in one run the polling and the
callback thread took 3.2 µs for each message, and 1.4 µs with a pause between polls. `PollPacer` pauses for the rest of a millisecond once it has had 64 completions.

| Alternating runs of 6 s, messages/s | 1 | 2 | 3 |
| --- | --- | --- | --- |
| Without the pacer | 141,000 | 151,000 | 147,000 |
| With it | 186,000 | 185,000 | 145,000 |
| C++ | 215,000 | 203,000 | 214,000 |

**The consumer.** A batch of 512 messages of 2 KiB took about 23 ms: 16 in pgjdbc's `executeBatch`, 2.5 to 4 in the commit, 1.3 for copying the payloads into a fresh heap, 1.7 in the
consumer's two scripts, and 1 between threads. So the binding can gain little. Short runs mostly measure the JIT compiler: the rate was 12,000/s for the first 1.5 s and 18,000 to 24,000
later, beside 25,000 in C++. One run of 20 s gave 75% of C++.

| Tried in the application's function | Result |
| --- | --- |
| One `INSERT ... SELECT FROM unnest(?, ?, ?)` for each batch | Half the JVM's CPU time and 8% more at 2 KiB, but 13% less at 1 MiB |
| The same in groups of 32 rows, as `insert_row` does | 17,900/s against 18,100 |
| No `reWriteBatchedInserts` | 6 to 8% less at 2 KiB; the same at 1 MiB |
| `-Xmn16m`, against page faults in the young generation | 11% less, so that guess was wrong |
