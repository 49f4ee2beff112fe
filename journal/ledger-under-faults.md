# The PostgreSQL ledger on 15 machines, under power loss, partitions and pauses

## Question

Is every batch in the ledger exactly once, and is every `delivered` in it, when real machines lose
power? Kills on one machine keep the page cache, so they cannot show a missing sync.

## Method

- 15 VMs at MTU 1500: PostgreSQL 15 with default durability (4 cores), two `postgres_aggregator`
  (4 cores each), and 12 one-core machines with five `durable_gateway` each. Each gateway has one
  aggregator as primary and the other as standby. 30 ms round trip and 0.2% loss between gateways
  and aggregators. Batches of 2 to 32 KiB.
- A power loss kills the programs and drops what was not synced. Faults were drawn at random, one
  at a time, 2.5 s (run 1) or 5 s apart on average, and lasted 1 to 7 s.
- The ledger has no unique constraint, so a duplicate would show. Each gateway's printed outcomes
  were kept on a disk that loses nothing. Afterwards each gateway's ledger rows were compared with
  1 to N and with its `delivered` lines, and every payload was recomputed in SQL.

| Run | Offered | Power losses | Partitions | Pauses | Ledger rows | Duplicate, missing or wrong | Changes of owner |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | 1,200/s | 13, of single machines, 3 of the database | 21 | 7 | 312,000 of 312,000 | 0 | 393 |
| 2 | 3,000/s | 9: all 15 at once, the database with both aggregators, the database | 4 | 6 | **stalled at 218,170** | 0 of those `delivered` | 471 |
| 3: run 2's schedule after the fix | 3,000/s | 9 | 4 | 6 | 540,000 of 540,000 | 0 | 482 |
| control: `fsync = off` | 600/s | 1 | 0 | 0 | 2,384 | about 20 `delivered` missing for each of the 10 gateways examined | 0 |

In runs 1 and 3 every outcome was `delivered`, and nobody reported `receipts_lost` or
`outbox_behind`. The control shows that the power loss and the check both work, and that the library
notices: the aggregators got `receipts_lost` 60 times, once per gateway, and the gateways waited.

Runs 2 and 3 were overloaded. With all gateways on one aggregator the backlog drained at 1,750
batches/s (30 MB/s); the example uses one connection and one transaction at a time. Nothing moves
a sender back from its standby, so after a few faults most share one aggregator.

## The stall

Run 2 stopped for good after its last fault, a one-way partition from the database to the
aggregators. The aggregator's own TCP timeout closed its connection in the middle of a transaction,
and the server never learned. That backend kept its uncommitted receipts, and every new claim of
the same messages waited for it, as it must for a commit in doubt. PostgreSQL's default is to probe
a silent client after two hours.

I had set server-side keepalives on the store's connections, and takeover terminates blockers. This
was the application's connection, and no takeover. `claim_receipts` now sets the server's keepalive
and `tcp_user_timeout` for its transaction, so an application cannot forget to.

## Found on one machine

`scenarios/extra/standby.toml` reported two unflagged repeats. They were the lab's: it stamped each
message as the application got to it, and the pause fell inside a batch. Reading that path turned up
a real one. A batch used one reading of the clock for all its lease checks, but a store read in the
middle can block for seconds, during which the standby takes the rest. The lease is now checked
again just before `receive_batch` returns (`TakeoverDuringAStoreReadFlagsTheWholeBatch`). A pause
can still fall after that check; only the claim in the transaction closes this.
