# The gateway: CPU of a durable message, and of a group

**Problem.** In the lab a durable message cost a gateway 375 µs against 210 without an outbox, and more in a group. The 600 gateways nearly
filled their CPUs, which added to the latency of `peak-ledger`. No function had more than 8% of the profile. The causes were counts:

- Six wake-ups instead of two: the application's `send`, the commit, the `stored` event, the outcome's packet, its commit, and the completion.
- Fourteen system calls for each commit, and a copy of the frame that GCC had compiled to a loop over bytes (7% of the outbox's thread).
- About six polls of the core for each message, each of which visited every connection and session.

**Method.** Labs run side by side with `--direct` and their state on a tmpfs, on a busy 32-vCPU AMD EPYC. The machine has no hardware counters, so the
figures are process time in µs per message. They compare only within a cell: the same build took 335 and 412 µs at different times. *One* has 40 gateways with
the sizes of `peak` at 67 messages/s each, and one aggregator. *Eight* has 40 gateways with 133 messages/s of 2 KiB to 8 aggregators, and *thirty-two* has 21 gateways with 128 messages/s.

| Change | One | Eight | Thirty-two |
| --- | --- | --- | --- |
| 1. The outbox's thread reads the sockets while it has no request; a futex replaces `std::condition_variable_any` | 412 to 381, 412 to 382 | | |
| 2. Seven system calls for a commit; no copy without `O_DIRECT`; usage only for the names in the commit | 372 to 344, 371 to 347 | | |
| 1 and 2 | 335 to 279 | 286 to 267 | |
| 3. A poll visits only what had an input (`PollSchedule`) | 279 to 281, with 4 | 267 to 245 | 467 to 345, with 1 and 2 |
| 4. A commit visits only its own connections | | 245 to 248 | 345 to 321 |

With a real group of eight and PostgreSQL, 1 and 2 gave 289 to 282, and 3 gave 259. The four labs of that pair's repetition starved each other, and showed no
difference for 4 (205, 191 against 196, 201). Without an outbox nothing changed: 182 against 184, and 154 for TCP.

## Who reads the sockets

[The thread that waits for an outcome reads the sockets itself](sender-wake-ups.md). With an outbox, an outcome goes to the outbox's thread first, so that thread
now takes the role. While it is in a commit, the kernel gives the events to the I/O thread, so a hung disk still delays no packet.

| Option | Verdict |
| --- | --- |
| The application's thread commits inside `poll_completions` | Not built. It would save three more wake-ups, but a hung disk would hold the call beyond its timeout. |
| The same through `io_uring` | Not built. A synced write goes to a kernel worker on tmpfs, container runtimes refuse the interface by default, and the checks of the paths would still block. |
| Report an outcome before its sync | Not built. It would save a commit and a wake-up. But after a power loss at the gateway and a loss of the receipts, a message that was reported as `delivered` could be handed over again and rejected, which breaks P2. |
| Write 64 bytes of each seal instead of its block | Not built. All copies to the page cache together are under 2% of the outbox's thread. |

A commit still reads the size and the seal of the active file, looks up both paths, and writes the frame and two seals. Each of these keeps a promise of `docs/storage.md`.

## The poll schedule

A connection is *steady* while it transmits to its primary, its failover detector suspects nothing, and the receiver's store works. Only then does it depend on no
other endpoint. A poll visits:

- a steady connection and its endpoint after an input to either, at a deadline of either, and once after the endpoint's timer, so that the connection sees a timeout as early as before;
- every connection that is not steady, and then each endpoint that such a connection has asked for something;
- every backlogged session, because the sessions share their uplinks;
- everything after a change of an attachment or an uplink, at a group's deadline, and at the first call 100 ms after the last such full poll.

The last rule limits the cost of a forgotten input to a delay. A group without pending messages has no deadline, so its polls are full ones.

## Credit during the sync

A message that waits for a commit counts as demand from one round trip before the commit is expected to end. Its data still waits for the sync. Commits below 2 ms
get no such request, because it would add a packet for little gain.

`pullwire-lab simulate peak.toml --set durable=true --set duration_s=4 --set warmup_s=2 --sync-ms N`, seeds 1 and 2. A commit at the receiver takes half as long.

| Commit | Variant | p50, ms | p99, ms | Drops, % |
| --- | --- | --- | --- | --- |
| 8 ms | No request | 57.2, 58.2 | 93.9, 93.2 | 0 |
| | Due one commit after `send`, with the 5 ms margin of `announce` | 54.2, 55.1 | 89.2, 89.0 | 0 |
| | **Due at the end of its own commit** | 54.2, 55.1 | 89.4, 88.6 | 0 |
| 40 ms | No request | 217, 214 | 276, 271 | 0 |
| | Due one commit after `send` | 210, 210 | 243, 243 | 0.13, 0.13 |
| | **Due at the end of its own commit** | 211, 209 | 245, 242 | 0 |

My first prediction ignored that a message usually waits for the commit in progress too. Its grants then came early, the data left outside the receiver's schedule, and the
ingress queue overflowed.

## The floor

These are counts for each message, from `perf stat` on 40 gateways with the sizes of `peak`, before completion credit. The machine was loaded, so some commits had two messages.
The floor is what the guarantees need if no messages share a commit; it is computed, not run.

| | Without an outbox | Floor | With an outbox | Floor |
| --- | --- | --- | --- | --- |
| Context switches | 2.1; 3.1 on a quiet host | 2 | 5.6; 6.3 on a quiet host | 5 |
| Syncs | | | 1.5 | 2 |
| Calls for files | | | 10.5 | 14 |
| Calls for sockets and timers | 3.4 | 2 | 3.3 | 2 |
| Calls to wait and to wake | 2.0 | 2 | 6.8 | 8 |

A wake-up costs 60 to 80 µs together with the work that follows it, for TCP too, because 600 processes keep no cache or TLB entry. AES-GCM and CRC-32C together take about 20 µs.
So the floor is about 150 µs without an outbox and 310 with one, against the [measured 217 and 365](measurements/traced-targets.md). Of the five wake-ups, two are the outbox thread's, for the message and for its outcome.
The other three are the application's: for its next message, for the `stored` event and for the completion. Only a commit on the application's thread would remove any of them, and [a hung disk rules that out](#who-reads-the-sockets).

A profile with call stacks, without the context switches, has no large item:

| Part | Share of a durable gateway, % | Verdict |
| --- | --- | --- |
| Sending and receiving packets, with the protocol and the cipher | 34 | Completion credit saves a tenth of the batches. |
| The frame and the two seals | 7 | Needed |
| Looking up both paths after a commit | 5 | It detects a deleted or replaced file. |
| Reading the size and the seal before a commit | 4 | It detects a truncated or overwritten file. `lseek` in place of `fstat` would save under 1%. Not built. |
| Encoding and applying the records | 9 | |
| Formatting a debug log line for each `stored` event | 2.5 | Removed |
| The poll of the core in `send`, which has nothing to transmit yet | 2 | Not removed, because most of its visits would move to the next poll. |

**Lanes.** Side by side with `--direct`, one aggregator and 40 gateways of `peak-ledger`, the gateways took 0.95 and 0.87 cores with eight lanes, against 0.83 and at least 0.75 with one connection: about 14% more. That was not profiled.
With eight members and `full-rate`, they took 342 µs with lanes and 345 without.
