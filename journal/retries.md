# Retries

## Problem

A released message went back to the head of the one delivery queue. One that always failed came
100,000 times a second and stopped every sender. Each release also reloaded all receipts of its
sender under the queue's lock. Seventeen stuck senders filled `memory_budget`.

## Decisions

**Blockers, not one queue per connection.** Per-connection queues with a round robin would change
the order of hand-overs and add work for every message. The queue stays one FIFO. A released ordered
message leaves a *blocker*, and later ordered messages of that connection are parked when they reach
the head. Without a blocker the cost is one test of an empty map.

**Backoff.** The first retry is immediate, because programs release on purpose to get a message on
another thread. Then 5 ms, times 1.5, up to 5 s. With a factor of 1.5 the wait after an outage is at
most half of the outage; a factor of 2 can double it.

**A batch of its own from the second retry.** Backoff alone does not help a program that releases
its whole batch when one row fails: all of the batch share one schedule and meet again for ever.
Batches per connection were not enough either, since messages *before* the failing one would stay
with it. So a message that has failed twice is returned alone.

**`release(delay)` does not count** toward `max_delivery_count`. An outage must never reject a
message, and this gives programs a way to say "not this message's fault" without another option.

**Memory.** Options: (1) stop admitting a blocked connection. Its unordered messages would wait, and
64 failing messages of 4 MiB still fill the default budget. (2) A quota per stuck sender: the same
limit. (3) Chosen: when delayed and parked messages exceed a quarter of the budget, drop those that
have failed for 250 ms, keep only their retry state, and pull them again when due. The sender has
them anyway. The same mechanism drops a queue at a revocation and at a sender's restart. Its cost: the
window's revocation makes the sender repeat everything pending behind that message, once per
backoff. A frame for selective repeats would remove that; it is not built.

**Lookups.** Only a message for which `make_receipt` was called can have a receipt that the receiver
does not know. Only those are looked up at a release, in the shard's next fenced write, which also
waits for a commit in doubt and makes the answer durable.

## A failing row, on an idle machine

`benchmarks/receipts.py failing-row --seconds 12` on an 8-core VM with its disk, three alternating runs. The other gateways' p99
was 4.2, 3.8 and 11.0 ms without the row, and 8.1, 5.5 and 4.8 ms with it; p50 was 2.0 to 2.3 ms in all. The runs differ by more than the
10% that was to be shown.
