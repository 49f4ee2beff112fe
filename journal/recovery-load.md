# What delays a recovery on real sockets

`database-faults` and `group-failover` with 8 lanes take seconds longer on real sockets than in the simulator. This entry has the traces, one change that was kept, and two that were not.

All real runs had 32 cores, `--emulator-shards 4 --io-threads 1` and state on a tmpfs, and the two builds alternated. **All were invalid**, because the emulator or the load generator was late. None had a violation.
Times are the worst-second p99 in ms.

## Traces

Temporary counters recorded packets by cause, the link controller's decisions and the CPU use for every 250 ms. They were shared between the processes, and so added some load themselves.

**A kill of the database for 3 s,** after 5 s of load:

- The database is unwritable for 3.5 to 3.6 s, because it first replays its WAL. That time grows with the WAL, so the target for the kill at 16 s is above 4.5 s.
- During the outage, each session with a pending message polls five times a second. Control packets to the members rise from about 10,000 to 40,000 a second, and the gateways' 14 CPUs are about 90% busy.
- All 4,800 connections are then fenced within 0.5 s. The gateways' CPUs saturate, their timers run late, and up to 4,400 paths time out in 250 ms. Each timeout causes probes on all paths. Data nearly stops for 0.25 to 1 s.
- The members' I/O threads then fall behind their sockets, and the link controller lowers the rate from 51 to as little as 32 MB/s while the backlog drains.

**The widening of lanes.** The ingress falls because the link controller lowers the rate from 50 to about 20 MB/s. Nearly all of its decreases are due to a wait in the sockets, which exceeds the tolerated 5 ms by 2 to 10 ms.
The CPUs of the members and the database are 85 to 90% busy then, and those of the gateways over 90%. A drain and an attach each take 50 to 140 ms, and a commit takes 18 ms instead of 11 ms.

| First 5 s of `group-failover` with 8 lanes, with the counters | Three runs |
| --- | --- |
| Unchanged | 3,443; 4,858; 3,257 |
| Without `RevertGuard` | 5,351 (the host stole CPU time); 2,824; 2,932 |
| The link controller ignores all delay | 3,925 (likewise); 1,388; 2,561. The sockets' wait grows to over 50 ms, and 36,000 to 73,000 packets are dropped. |

`RevertGuard` is therefore not the cause. Its own cost is below the noise of these runs.

## Kept: admission during an outage

A consumer that waits for its database looked like a slow application, so the receiver admitted only a sixteenth of its memory budget, and left the link idle. The messages of the outage then crossed the link beside the new load.
The queue now does not measure the application during an outage of the store, or for as long again, up to the 16 s of `kMaxStoreReportAge`. Without that second period, the receiver would close admission while it applies the backlog.

| This change alone | Before | After |
| --- | --- | --- |
| Pause of 1.5 s, real sockets | 2,222; 8,797; 3,414 | 1,736; 1,704; 1,696 |
| Kill of 3 s, real sockets | 9,794; 8,301 (still with the pause's backlog); 5,307 | 7,225; 7,716; 7,097 |
| Kill of 3 s, simulated, one seed | 4,104 | 3,414 |

The real kill gains nothing. There the workers return their messages after 1 s, which had already reopened admission.

At first an outage filled the whole budget, because the application had stopped settling. Afterwards nothing was admitted until a quarter of the budget had drained. An outage now stays within the working size.
With a budget of 24 MiB, a consumer that applies about 250 messages a second, and a pause of PostgreSQL of 25 s, these were the longest waits of high messages that were sent in the next 4 s:

| Build | Each run, in s |
| --- | --- |
| No admission during an outage | 1.1; 0.5; 1.7 |
| Admission up to the whole budget | 7.3; 7.1; 7.6; 9.2 |
| Admission up to the working size | 1.3; 0.5; 1.3; 1.0 |

## Not kept

**Waking a worker when the pool reconnects.** The store refuses attaches until each worker has reconnected, which it tries every 100 to 200 ms. With 60 gateways on a busy host, a wake-up changed the refused attaches
from 483, 491 and 471 to 372, 528 and 401. Together with the kept change, a kill after 5 s of load gave 4,830, 4,515 and 4,642, against 4,489, 5,484 and 4,389. Neither is a gain.

**Tolerating a wait of 20 ms in the sockets,** instead of 5 ms, in `LinkController::update_socket_wait`. `SocketWaitLowersTheRateUntilTheOverloadEnds` then loses 8.6% of its packets, since its socket holds only 20 ms.
It was measured together with both other changes. Those act only in an outage, so the first row is its own effect.

| | Before | With all three changes |
| --- | --- | --- |
| First 6 s of `group-failover` with 8 lanes | 4,121; 3,286; 2,383 | 3,132; 2,205; 1,744 |
| Pause of 1.5 s | 2,538; 2,326; 12,809 | 1,747; 1,708; 1,715 |
| Kill of 3 s | 9,726; 7,204; 7,946 (still with the pause's backlog) | 5,316; 5,004; 5,164 |
| Promotion of 0.5 s | 2,124; 1,231; 1,712 | 1,480; 1,297; 1,776 |

The gain for the kill is probably this change's, but no run had it alone. A tolerance that follows the measured capacity of the sockets is the next thing to try.

**Slower polls during an outage** were not built, because the polls renew the receiver's lease of 400 ms. **Sharing the probes of an uplink between its sessions** was not built either.
The return of a paused member and `peak-restart` were not traced.
