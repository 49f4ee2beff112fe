# The load programs

## Payloads: generate again instead of hashing

Every transport pays for the payload check in its CPU figure, and one thread must check 4 GB/s.
Slices of a shared random pool would cost nothing to generate, but messages would overlap, and the
pool would count against a gateway's 16 MiB. A hash inside the payload costs the gateway two passes
and does not fit a tiny message. Neither was built.

The payload is instead eight xorshift128+ lanes, seeded from the message's identity and size, in
128-bit vectors that need no CPU dispatch. The aggregator generates the stream again and compares
every byte. One thread, with the data in cache:

| Size | Generate, GB/s | Verify, GB/s |
| --- | --- | --- |
| 2 KiB | 13.5 | 13.7 |
| 16 KiB | 19.3 | 17.8 |
| 4 MiB | 20.7 | 18.4 |

At peak that is about 1 us of an aggregator's 50 us per message. A gateway generates each payload
before it sleeps, so a large one does not make it late.

## What a restarted gateway may resubmit

A message that `try_send` accepted but that the recovered outbox lacks was either never stored, or
lost with a stale disk. The first must be resubmitted; the second must not, as the aggregator would
see a repeat under a new identity. `outbox_behind` alone cannot tell them apart: behind a stalled
application nothing is settled, although messages were handed over. So the gateway's own record also
keeps each `stored` event, and marks what it has abandoned, so that a second kill does not take an
old loss for a new one. Five kills of 40 gateways in 7 s (kept, stale, empty, kept, and stale during
a stall) gave no violation, with and without `durable`.

## The send buffer bound: a false violation

The gateway first counted its unconfirmed bytes at each send, and once reported 1,237,379 bytes in a
1 MiB buffer. The library was right: it frees a payload when the outcome arrives, before the
application polls it. A new maximum now counts only after the ready outcomes have been collected.

## A paused primary blocks a standby that shares SQLite

With 40 gateways and 4,000 messages/s, the standby served 99% of them 1.9 s after a kill of the
primary. After a 4 s pause of the primary it took 4.8 s. A loaded primary is nearly always inside a
write transaction, and SQLite's one lock is held until it resumes. Nothing was applied twice. Both
runs were invalid as measurements (the emulator was late). A takeover from a paused primary needs a
database server that can end its transaction.
