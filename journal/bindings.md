# The C ABI and the Python package

All timings are from `benchmarks/interfaces/compare_interfaces.py` on 32 vCPUs with a load average of
50 to 150 from other work. The table is in docs/bindings.md.

## A memoryview that cannot dangle

A payload's buffer goes back to a pool when its message is settled. Python code keeps slices without
noticing: `header = message.payload[:16]; message.consume()`. The options were compared by reasoning,
and only the last was built.

| Option | Why not |
| --- | --- |
| Copy into `bytes` | A 4 MiB copy per message |
| Raise `BufferError` from `consume()` while a view exists, as `mmap` does | The line above fails, after the application has committed |
| Release the views at settlement | `memoryview.release()` does not reach slices. Where it works, the data disappears after it was confirmed. |
| Delay the settlement until the last view dies | A forgotten slice silently withholds `delivered` |
| Share ownership of the buffer | Chosen |

`Buffer` holds a `shared_ptr`, the pool skips a buffer that has another owner, and
`Message::share_payload()` exposes it, which also lets a C++ relay forward without a copy. The cost is
that retained bytes are outside `memory_budget`. A test keeps slices of 20 messages across buffer reuse
and the receiver's destruction, under ASan too.

## The GIL

The rule: no library thread that holds a lock, and no I/O thread, ever waits for the GIL.

- Log records go through a socket pair to a Python thread, and are dropped if it is full.
- The first version let a Python receipt store declare itself not durable. The runtime calls such a
  store on its I/O threads, so a Python store is now always durable.
- The first version released messages with the GIL held. During a close, a release waits for the
  queue's lock, which another thread holds while it reads the Python store: a deadlock, found by
  reading the code. Release, and the destructor of an unsettled message, now drop the GIL.
- `py::gil_scoped_release` takes the GIL back in a destructor, and CPython ends a daemon thread at
  that point by unwinding, which a destructor must not do. `call_without_gil` does it in ordinary code.

## Ctrl-C

Waits are cut into 50 ms intervals. `flush` cannot be: each call covers the messages accepted before
it, so under concurrent sends a sliced flush may never end. `flush` and `close` run on a thread of their
own. The test of that hung: after an interrupted `close(None)`, the exit handler's `close(0)` queued
behind it. A second `close` now shortens the first one's drain, in the runtime, for C++ too.

## The worst gap: asyncio delivered nothing

The first measurement of the asyncio sender at 2 KiB was 0 messages/s. `await send()` never suspended
while there was buffer space, and a delivered but unacknowledged message counts only 256 bytes, so
the loop sent 64,783 messages before the event loop ran once. `send` now yields every 64 calls:
55,000 messages/s (42,000 to 71,000). That is still half of the blocking sender's 113,000.

## C against C++

The C layer adds one allocation per message and per completion. In a CPU profile at 2 KiB its largest
function has 0.3% at either end; all of `malloc` and `free`, the library's share included, is about 10%
of the receiver.

| Series | C++ | C | C / C++ |
| --- | --- | --- | --- |
| 2 KiB, 2 runs | 85,000 | 135,000 | 1.59 |
| 2 KiB, 5 runs | 130,100 | 137,000 | 1.05 |
| 2 KiB, 15 runs | 128,300 | 127,600 | 0.99 |
| 4 MiB, 5 runs | 379 | 366 | 0.97 |
| 4 MiB, 15 runs | 514 (350 to 1,265) | 430 (356 to 589) | 0.84 |
| 4 MiB, 24 runs, pinned to 6 cores, order reversed every round | 410 (231 to 638) | 406 (237 to 854) | 0.99 |

The 0.84 is most likely noise: at 4 MiB the layer runs a few hundred times a second, and single runs
of one binary differ threefold. On this machine the series cannot resolve 5% at 4 MiB.

Messages and completions are structs that the library allocates, with public fields, so reading one
costs no call and they can grow. Options carry `struct_size`, and zero means the default. An `_init`
function was rejected, because a newer library would write past an older caller's struct.
