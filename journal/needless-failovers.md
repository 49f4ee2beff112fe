# Failovers without a fault

A connection leaves a silent member or a failing store only after the time that the move itself would cost, and a sender learns from the moves that were needless.

## The problem

On hosts that lose CPU time, gateways left members that had only paused. Each such move is a takeover: it flags the connection's backlog, makes a worker repeat its batch, and is followed by a return.
Under an overload the pauses grow, so the moves fed their own cause. Four faults were found.

1. **A sender learned nothing from a needless move.** It measured a late answer only while the connection still waited for it, so it forgot exactly the pauses that were too long.
   A member reports its own pauses, but needs three of them, and cannot see those of its network.
2. **The limit ignored the load.** A connection left after 80 ms although messages waited for seconds at every member.
3. **A slow check counted as an outage of the store,** even while the same member committed batches.
4. **A group was verified only when all its connections were attached at one instant.** Overlapping moves therefore prolonged its pause, and after 3 s it flagged every message.

## The rules

| Rule | Why a real fault is still noticed in time |
| --- | --- |
| The session's next packet ends a pause, whether or not a connection is left. | A pause counts fully only once it has recurred in three seconds of a minute. A dead member never answers. |
| A silence or an outage of the store must last as long as messages wait at the target. A silence must also last for half of the connection's own wait. Both bounds end at 3 s. | In a healthy group, those waits are below the 80 ms that apply anyway. |
| A check that waits is no outage while the member commits outcomes, for up to 1.25 s. | A member that is cut off commits nothing. After 1.25 s without a check it would flag every message, so it then reports the outage. |
| A connection stays verified when it detaches. | New evidence of a revert, which includes the early end of an attachment, requires a new verification. |
| A session without connections waits as long as one with them before it ends, and at least 0.5 s. | It carries no message. |

## Options that were not built

| Option | Judgement |
| --- | --- |
| A longer fixed limit | It misses the target of 300 ms for a dead member. |
| The largest pause that any member reports | One noisy member would slow the failover from all others, also for gateways that never met its pauses. |
| The duration of the latest attach as the cost of a move | An attach can wait 1.25 s for a dead instance of the outbox, which says nothing about the next one. |
| Any commit hides a check that hangs | The application's connections can work while the library's hang. That member would flag all messages for good. |

## Measurements

Simulated, with 60 gateways of 8 lanes, 8 members, 2,400 messages/s and 30 s. Each member pauses at random, for log-normal times of up to 0.9 s, and so does a quarter of the gateways.

Each cell is one run, before and after.

| Median pause; mean gap | Group | Moves for silence, or all reconnects | Flagged messages | What acts |
| --- | --- | --- | --- | --- |
| 30 ms; 0.5 s | Lanes | 224; 224 reconnects | 0.19%; 0.19% | Nothing. All moves are in the first 5 s. |
| 60 ms; 2 s | Lanes | 912; 915 reconnects | 0.95%; 0.96% | Nothing. A narrow gateway meets only its own member's pauses, which that member reports. |
| 100 ms; 5 s | Lanes | 653; 636 reconnects | 0.60%; 0.57% | The same. |
| 60 ms; 2 s | Fixed | 102; 69 for silence | 0.31%; 0.21% | The first rule alone |
| 60 ms; 2 s | Lanes, and applications that take 600 ms | 640; 40 for silence | 5.1%; 0.33% | The second rule. The p99 fell from 1,215 to 891 ms. |

I had expected most from the first rule, and the second gave it. The other three have directed tests, and no measurement.

## What remains

The first long pauses of a calm group look exactly like a death, and still move connections. In return, a group whose hosts pause often leaves a dead member only after four times that pause.

**Tests.** `NeedlessFailoverTest.*` and `GroupResubmissionTest.HoldDoesNotWaitAgainForAVerifiedConnection`, with a planted bug for each rule.
