# Workers that receive their own connections

## Problem

The receiver limits its admission when its queue stays long. The consumer's receiving thread emptied that queue into queues of its own, so a
slow database never looked slow, and every backlog moved into `memory_budget`. `test_slow_consumer_holds_only_seconds_of_work` offers four
times what `apply` takes, and failed its limit of 5 s of held work.

## Options

| Option | Result |
| --- | --- |
| Bound the receiving thread to two batches for each worker | Passed that test in an earlier prototype, but broke `ASingleMessageDoesNotWaitForABatchOfEachBacklog` (position 101, limit 60): the receiver's queue was in the order of arrival. |
| Any worker takes any connection that no other holds | Not built. It balances better, but the receipt log ties a connection to one worker. |
| **Partition `DeliveryQueue` by connection, and rotate the senders there** | Chosen. Both tests pass. |

## Design

- A partition has its own order, retries and ownership checks, and one worker waits for it. A message therefore crosses one thread boundary, not two.
- A worker releases failed messages itself, between two of its receives. Their successors are still in the queue, which parks them. Before, all of
  them were handed over and released again, at each retry.
- `ReadyQueue` has the former `BatchQueue`'s rotation, for every receiver. If all queued messages fit into one call, they keep the order of
  their arrival and skip the rotation, so an application that keeps up pays nothing for it.
- The rotation is by sender name, and each sender's messages keep the order of their tickets. A rotation by connection could let a program's next
  start pass its previous one.
- A batch is selected first and checked afterwards, and the selection only grows at its end. If it were kept sorted by ticket, an old backlog could
  pass a retry that needs its own batch again and again.
- A queue is no longer cut because a sender's message is far back in it, since that sender gets the next turn. It is still cut for a sender
  that waits for memory.

## A blocked worker

The first version had a regression. The lag is measured for the whole queue, so the backlog of one blocked worker filled the admission's limit,
a sixteenth of the budget, and the other workers got nothing (`TheBacklogOfABlockedWorkerDoesNotStopTheOthers` waited 60 s).

| Option | Verdict, on paper except for the last |
| --- | --- |
| No limit while any worker is idle | One slow sender and two workers would pull the whole backlog again. |
| Raise the limit while an idle worker's sender waits | Each of its messages would admit a round of the blocked worker's senders. |
| Admit every request for an empty partition | That partition is empty for a round trip, in which its senders could fill the budget. |
| **The same, up to twice the work ahead in each 250 ms** | Chosen. A starved worker's rate can double in each period. |

**Changed behaviour.** `Consumer::close` finishes only the batches that the workers have. Before, it applied all that the receiver had pulled.

## Measurements

One run each. With 40 gateways and a PostgreSQL consumer that takes half of 4,000 messages/s for 10 s, the receiver held 99 MiB at 639a5f2 and 34 MiB
now, and a gateway's longest gap between confirmations fell from 4.2 to 2.2 s. The simulated `slow-consumer.toml`, which has no consumer, is unchanged
by the rotation: p50 324 ms, and p99 9.04 s.

**The queue's CPU was left alone.** At 10,000 messages/s from 100 gateways, `push_deliveries` and `pop_ready` had 0.7% of the samples of the I/O threads and
the workers, and waking a thread 1.7%. `DeliverySource`'s atomics are inside the first figure. The I/O threads' transmissions had 27%.
