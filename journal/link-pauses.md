# A link that pauses

Figures are simulated. A temporary change to the simulator stopped the ingress link for random, exponentially distributed times.

## Problem

In the runs at full size, the link estimate of members whose hosts lost a fifth to a third of their CPU time fell from 1,000 to between 10 and 70 MB/s.
Their packets passed through a tunnel in user space, so a pause delayed those of all senders before the kernel had stamped them.
Stolen CPU time alone, `costs.steal`, leaves the estimate at 1,000 MB/s, because the wait in the sockets [omits it](scheduling-delay.md).

A pause counted twice. The calendar withholds grants for the measured delay, which makes up for the pause. And the rate fell to the delivery rate,
whose time included the pause. The link then delivered less than the new rate, and the next pause lowered the rate to that.

With 75 gateways and 85 MB/s on a link of 200 MB/s that pauses for half of the time, the p99 was 1,979 ms. Without any decrease it was 134 ms, also without
the calendar's correction. With senders that ignore all delay it was 4,450 ms. So the decreases are the cause, and not the uplink controller.

## Design

A gap between arrivals is a pause if it exceeds half the target delay, and the queueing delay rises by a quarter of it within a round trip.
The rate does not fall below the delivery rate between the pauses. The test for a foreign delay uses that rate too.

| Option | Result |
| --- | --- |
| Every gap while a queue is measured is a pause. | Somewhat better on the links below. But withheld grants cause gaps too: after a route change of 4 ms, the fluid model used 77 to 84% of its link, not 97.5%. |
| A gap counts up to the rise of the delay in its own interval. | Little gain, because the rise is often measured an interval later. |
| The test for a foreign delay includes the pauses. | A pause halves the delivery rate while the delay stays, so the receiver ignores its own queue. 4 of 16 fluid cases lost 3 to 6%, against 2 before and none now. |
| The step of the increase survives an episode without a decrease. | No consistent gain. |

## Results

The load is 85 MB/s from 75 gateways at 20 ms, and the buffer holds 4 MiB. Each cell has three seeds.

| Paused time; mean pause; MB/s between pauses | p50 before, ms | p50 after | p99 before | p99 after |
| --- | --- | --- | --- | --- |
| 50%; 3 ms; 200 | 178, 575, 820 | 38, 39, 41 | 2,080, 2,146, 3,206 | 118, 284, 96 |
| 50%; 8 ms; 300 | 456, 370, 817 | 48, 117, 111 | 3,058, 978, 3,286 | 206, 1,693, 2,762 |
| 30%; 8 ms; 150 | 196, 441, 1,264 | 95, 308, 190 | 3,119, 4,164, 3,223 | 2,051, 884, 3,115 |
| 40%; 5 ms; 200, without `link_rate` | 59, 864, 1,593 | 52, 220, 180 | 466, 2,908, 3,410 | 133, 369, 2,617 |

A link that is too slow for the load (30%; 5 ms; 90) confirms 24,900 messages/s instead of 21,300, and drops up to 2.3% instead of 0.9%.

`incast`, `peak`, `peak-cuts` and `peak-restart` have the same p50, p99 and drops as before, on one seed each. Of the 300 random networks from seed 9,100,000, nine change.
40 fail before and after, and the mean drops stay at 0.39%. The p99 of one rises from 788 to 1,140 ms, and that of another falls from 1,064 to 556.

## What remains

- The rows with pauses of 8 ms still have a p99 of seconds, and drop up to 3.5%. Their longest pauses overflow the buffer, and an overflow lowers the rate as before.
- The change has not run at full size. The paused members there received only 16 to 57 MB/s once lanes had left them, so part of their low estimate may have been true.
- A heavy gateway's slow start is not explained. One gateway alone, with 10,500 messages/s through a link that pauses for 70% of the time, reaches its rate within the first second.
  In one run on a crowded host, the heavy gateways fell seconds behind while the link estimates stayed at 1,000 MB/s.
