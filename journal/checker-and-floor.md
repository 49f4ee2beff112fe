# Records, checker and floor

## Problem

The lab kills processes, runs standbys and spans machines, and its verdict must not rest on the
library's counters. Records therefore have to survive SIGKILL at any instruction, cost almost
nothing at 400,000 messages/s, and be mergeable.

## Record layout

Considered, and decided by reasoning rather than measurement:

- **An event log per process.** Simple to write, but a restarted or standby aggregator must answer
  "does my ledger have this message?", which needs an index rebuilt from every log.
- **A table indexed by message, with the key implied by the position.** Constant-time look-up, but
  the checker would have to know each writer's layout.
- **Chosen: tables of fixed-size records that carry their own key and are zero while unused.** The
  writer picks any layout in a sparse shared mapping; the checker reads all used records and merges
  those with one key. The simulator uses the same structs in vectors. A time is stored before the
  field that validates it, so a kill never leaves a record that lies.

Details that a plain reading of the violations misses, each with a test:

- `handed_count - redelivered_count > 1` does not find an unflagged repeat after a flagged first
  hand-over, which is the normal case after a crash. The record has its own flag.
- One `receive_batch` gives many messages the same timestamp, so order needs a rank as well.
- Undoing time dilation rounds times and could hide an early confirmation. Comparisons use the
  recorded times.
- The memory bound is known only from the transport's counter. The checker also sums the messages
  that the application held, which is a lower bound that the transport cannot influence.
- A gateway whose files are missing and whose messages never arrived leaves no trace. The first
  version of `pullwire-lab check` would have passed it; it now compares with the scenario's workload.

## Speed

Indexes are dense per connection, so records are placed by prefix sums, not sorted. Percentiles use
selection, and the classes and the CSV are computed in parallel. `fleet.toml` with
`duration_s=31.25` (10,000,390 synthetic records, one run, 32 shared cores) takes 3.4 s and 1.9 GB
for all four files, 797 MB of them CSV. A run of the size of `peak-cuts.toml` takes 0.36 s.

## Floor

A packet-level ideal scheduler would simulate 80 million packets for `fleet.toml`. The fluid form
(fill the paths in order of first arrival until the message fits) costs a few operations per
message. For unordered messages it gives each message idle paths instead of simulating
shortest-remaining-first, which is still a lower bound. Seed 1, against the project's earlier
figures for the ideal scheduler (medians of three seeds, other random draws), p50 / p99 / p99.9 in ms:

| Scenario | Fluid | Earlier |
| --- | --- | --- |
| `peak`, ordered | 17.4 / 39.1 / 87 | 17.3 / 40.0 / 90 |
| `peak`, unordered | 17.2 / 38.2 / 54 | 17.2 / 39.3 / 56 |
| `peak-cuts`, ordered | 18.3 / 47.5 / 125 | 17.8 / 47 / 125 |

The ordered floor serves a gateway's messages first in, first out over all aggregators. With several
aggregators that is a reference and not a strict bound, since a transport may let one connection
overtake another: it gives p99 61.5 ms for `fleet.toml`.
