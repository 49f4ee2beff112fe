# Statistics and events that misled an operator

Each of these was checked again after the receiver's redesign. No figure here is a timing.

| Symptom | State before this change | Cause and choice |
| --- | --- | --- |
| A peer's counters double after its restart | Present: 4 for 2 messages | Every connection reported its name's totals, and the old session lingers beside the new one. |
| `top` blames `memory` after a restored receipt store | Present by reading | The sender takes every closed window for a lack of memory. |
| A hanging disk raises no event | Fixed for the outbox and for the files of `receive`; present for the receipt store | Only results were reported, and a hang has none. |
| A restart logs `superseded` | Gone | A replaced session ends with `closed`. It now has a test. |
| The message limit's error names `send_buffer` | Gone, and tested | |

## Counters

Counting per connection would make the sum fall when the old session ends, which Prometheus takes for
a reset. Taking the maximum in the collector would leave every other reader of the statistics with the
same trap. The totals therefore appear in exactly one connection of the name, so any sum is right.

## The limiter

The receiver could correct its own view, but the gateway's `top` would still say `memory`. The
throttled flag cannot tell, since a used quota sets it too. The connection window has a new flag
instead; readers skip unknown flags, so the wire version stays.

## Hangs

One watchdog around all of a shard's requests would report a recovery when a hung request ends in an
error. The timeout is in `StorageHealth` instead, beside the state that pairs failures with recoveries,
so each kind of request keeps one consistent sequence of events.

## Health metrics

They are counted where events are queued, so a metric and the log cannot disagree. Certificate expiry is
the earliest on the verified path, since an intermediate may expire before the leaf and an unused
cross-certificate does not matter. `failing_deliveries_total` is a counter of events whose intervals
double, so its alert has gaps for a message that fails for many hours. The age alerts cover those.
