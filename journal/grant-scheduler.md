# The grant scheduler

Figures are simulated, seed 1, in ms.

## Problem

The pull pacer computed fair shares and then let the arrival calendar refuse grants. Distant senders reserve first, so near
ones were refused: in `near-and-distant` the worst near sender got 0.01 MB/s, and the burst of `shared-fleet` took 1,472.
Equal shares also made healthy gateways wait for seconds while others drained an outage.

## Design

Start-time fair queueing decides who is next, and that account reserves the first arrival time that has room. Nobody passes it,
so water-filling, overcommitment, refusal counts and priority by nearness are gone. Young data goes first, up to a lead of 8 MiB.

| Case | Pacer | Scheduler |
| --- | --- | --- |
| `lasting-overload`, share of the mean after 10 s | 0.71 to 1.12 | 0.99 to 1.01 |
| `near-and-distant`, worst near sender in MB/s | 0.01 | 1.3 |
| `regional-outage`, worst second of the healthy gateways | 1,400 to 2,500 | 86 to 89 |
| `slow-consumer`, longest gap | 780 | 345 |
| `peak-bursts`, p99; 1 MiB burst; 64 KiB burst | 1,674; 1,294; 220 | 1,470; 1,168; **243** |
| `incast`, cold and warm burst, seeds 1 to 3 | 824 to 870; 779 to 801 | 788 to 836; **815 to 826** |
| `shared-ingress`, p50; p99 | 104; 647 | **214; 948** |

## Options

| Option | Result | Kept |
| --- | --- | --- |
| Waiting time lowers the tag, at an equal share | `shared-fleet` burst 695 instead of 840. The 30 lightest senders of `near-and-distant` have a p50 of 230 instead of 87 (256 MiB of memory). At 0.3 of that weight: 788 | No |
| The same, computed when a request is queued | A queued request stopped aging while a served one aged on, so a sender of weight 3 took the whole link for 0.75 s | A bug |
| A light sender may queue twice as deep | Its p50 79 instead of 180 | Yes |
| A grant that repays conditional credit takes no link time | The sender spends that credit again: weights of 3 and 1 gave 1.2 to 1 | No |
| Reservations reach further ahead, by four times the allowed queue | No effect on weights; `incast` cold burst 797 to 836 instead of 788 to 799 | No |
| 40% of the link stays free while many senders are new | Cold `incast` 851 instead of 913 on one seed, no drops either way; it stalled the start of an unconfigured receiver | No |
| A large message has more weight just after a burst | 64 KiB burst of `peak-bursts` 243 instead of 292 | Yes |
| 2.5% of headroom also in a shallow buffer | `large-burst` 3,683 instead of 3,905, but 0.8% dropped | No |

With its own 64 MiB, the light senders of `near-and-distant` have a p50 of 181 against 74: more senders are now backlogged with
partial messages, so the memory window closes.
