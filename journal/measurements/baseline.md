# The baseline

Tag `baseline`, commit `48f1c17`: the first commit on which `peak.toml` ran from start to finish, on
its first attempt. It has the arrival calendar, equal standing credit and tail timeouts, and neither
conditional credit nor repair.

`pullwire-lab run scenarios/peak.toml`, seed 1, 32 vCPUs shared with other work, valid, no violation:

| p50 | p99 | p99.9 | max | drops | wire / payload | aggregator CPU | gateway CPU | aggregator RSS |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 26.8 ms | 86.0 ms | 165.5 ms | 633 ms | 0 | 1.071 | 41.2 us/message | 141 us/message | 213 MiB |

The floor of that run is p50 17.4, p99 39.1, p99.9 87.2. The simulator gave p99 81.4, close to the 80 of
the idealised model. On an otherwise idle machine of the same type, three 10 s runs gave p99 83.5 to
86.4 ms, but 57 to 61 us per message: CPU figures compare only within one machine and series.

The maximum near 630 ms was a bug. While all paths were timed out the status reported a rate of 0, and
the pacer booked the next grant as lasting 600 ms.
