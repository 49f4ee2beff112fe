# The final series

Commit `d982488`, default settings, real sockets, an otherwise idle 32-vCPU AMD EPYC (Zen 3) virtual
machine with Linux 6.18. The commands are in `docs/figures/performance.md`. Figures are for seeds 1, 2 and 3,
in ms. "Reference" is the prototype measured before the project began. No pullwire run had a violation.
Two later commits changed memory admission under a lagging application; they are not measured here.

| Target | Measured | Verdict |
| --- | --- | --- |
| `peak`: all confirmed, p99 120, drops 0.1% | all; 66.6, 68.3, 67.0; none | met |
| p99 0.4 of `tcp-bbr` | 0.33 of ours (203), 0.35 of the reference (189) | met |
| p99 0.2 of `mptcp` | 0.15 of the reference (436); this kernel has no MPTCP | met against the reference only |
| p99 0.95 of `tcp-striped` | 1.04 of ours (64.3), 0.89 of the weaker reference (75.3) | **missed** |
| p99 toward 55 | 67.0; `baseline` 85.2; floor 39.4 | **missed** |
| p99.9 0.5 of `tcp-striped` | 0.84 of ours (141), 0.50 of the reference (236) | **missed** |
| Notice: p99 58 | 50.1, 50.8, 49.7 | met |
| Wire bytes 1.12 | 1.073 | met |
| `peak-cuts`: worst second 300, recovery, no reconnect | 105, 104, 119; normal from second 13; none | met |
| `peak-cuts`: 0.65 of `tcp-striped` | 0.85 of ours (123), 0.58 of the reference (182) | **missed** |
| `incast`: drops 0.5%, second burst 1,200 | 0, 0, 0.022%; 789, 774, 782 | met, in invalid runs |
| `incast` dilated: 790, 125 | 784, 769, 786; 86, 104, 86 | met, in invalid runs |
| `incast` dilated: drops 0.01% | 0.046%, 0, 0 | missed on seed 1; invalid runs |
| `incast`, 512 KiB: drops 0.5% | 1.23, 1.59, 1.47% | **missed**; invalid runs |
| `peak-bursts`: drops 0.5% | 0.11, 0.15, 0.12% | met |
| `peak-bursts` dilated: drops 0.01% | 0, 0.007%, 0 | met |
| `peak-bursts` dilated: 64 KiB in 250 | 262, 204, 174 | missed on seed 1 |
| 48,000/s: p99 120, drops 0.01% | 103, 181, 78.8; 0, 0.097, 0.002% | missed on seed 2 |
| `slow-consumer`: 128 MiB, 8 MiB, a confirmation each second | 128; 8; gaps of 941, 724, 859 | met |
| `slow-consumer`: 27,500/s | mean 27,836, 27,839, 27,899; worst second 27,649, 27,435, 27,700 | met as a mean; one second below |
| `slow-consumer`: RSS 256 MiB | 297, 299, 294 | **missed** |
| Aggregator CPU 0.6 of `tcp-bbr` | 54.4 against 57.4 µs: 0.95 | **missed** |
| Gateway CPU no more than `tcp-bbr` | 192 against 142 µs: 1.35 | **missed** |

The simulator predicted the steady p99 well (64.0 against 66.6), but not the drops of real-time bursts:
none on `peak-bursts`, and 0.24% with 512 KiB on an earlier commit. Most of those drops are at the ingress
buffer, and `peak-bursts` loses them when dilated, which suggests host delay; the cause was not isolated.

`crashes.toml` ran once and was invalid. The 99% recovery times of its six faults were 854, 624, 597, 258,
1,190 and 1,188 ms, so the restarts with a stale and an empty disk exceeded 1 s. The kinds of the 6 violations of
`tcp-striped` were not recorded; its known limit is the memory bound.

## Every run

`mptcp` failed to start three times ("Protocol not available"). The runs from `incast`, dilated, onwards
were on a second machine of the same type.

| Run | Seed | Invalid because | Violations | p50 | p99 | p99.9 | Worst second | Drops | Bursts |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `peak`, `baseline` | 1 |  | 0 | 27.3 | 85 | 146 | 89.1 | 814 |  |
| `peak`, `baseline` | 2 |  | 0 | 27 | 85.8 | 156 | 91.4 | 3297 |  |
| `peak`, `baseline` | 3 |  | 0 | 26.1 | 85.2 | 153 | 90.6 | 151 |  |
| `peak` | 1 |  | 0 | 29.4 | 66.6 | 117 | 69.6 | 0 |  |
| `peak` | 2 |  | 0 | 29.9 | 68.3 | 123 | 72.9 | 0 |  |
| `peak` | 3 |  | 0 | 29 | 67 | 118 | 68.1 | 0 |  |
| `peak`, `tcp-bbr` | 1 |  | 0 | 20.1 | 184 | 641 | 271 | 0 |  |
| `peak`, `tcp-bbr` | 2 |  | 0 | 21.1 | 207 | 709 | 346 | 616 |  |
| `peak`, `tcp-bbr` | 3 |  | 0 | 20 | 203 | 729 | 280 | 0 |  |
| `peak`, `tcp-striped` | 1 |  | 0 | 19.6 | 63.7 | 141 | 73.3 | 1501 |  |
| `peak`, `tcp-striped` | 2 |  | 0 | 20.3 | 64.5 | 143 | 72.8 | 1153 |  |
| `peak`, `tcp-striped` | 3 |  | 0 | 19.6 | 64.3 | 140 | 67.9 | 343 |  |
| `peak-cuts` | 1 |  | 0 | 30.4 | 78.1 | 164 | 105 | 0 |  |
| `peak-cuts` | 2 |  | 0 | 31.5 | 80.9 | 161 | 104 | 0 |  |
| `peak-cuts` | 3 |  | 0 | 30.6 | 82.4 | 163 | 119 | 40 |  |
| `peak-cuts`, `tcp-striped` | 1 |  | 0 | 21.2 | 88.6 | 220 | 123 | 0 |  |
| `peak-cuts`, `tcp-striped` | 2 |  | 0 | 22.1 | 96.4 | 254 | 156 | 1230 |  |
| `peak-cuts`, `tcp-striped` | 3 |  | 0 | 21.6 | 92.4 | 201 | 123 | 197 |  |
| `slow-consumer` | 1 |  | 0 | 394 | 9249 | 10986 | 11074 | 6878 |  |
| `slow-consumer` | 2 |  | 0 | 396 | 9361 | 10631 | 10642 | 10762 |  |
| `slow-consumer` | 3 |  | 0 | 397 | 9077 | 10071 | 10111 | 4196 |  |
| `incast` | 1 | load generator is 100.66 ms late | 0 | 452 | 911 | 943 | 920 | 0 | 970, 789, 116 |
| `incast` | 2 | load generator is 109.05 ms late | 0 | 485 | 950 | 972 | 960 | 0 | 975, 774, 104 |
| `incast` | 3 | load generator is 100.66 ms late | 0 | 472 | 924 | 941 | 933 | 210 | 942, 782, 206 |
| `peak-bursts` | 1 |  | 0 | 34.9 | 1706 | 2329 | 2316 | 8197 | 259, 1870 |
| `peak-bursts` | 2 |  | 0 | 36.3 | 1680 | 2183 | 2179 | 10780 | 199, 1774 |
| `peak-bursts` | 3 |  | 0 | 35.2 | 1610 | 1933 | 1929 | 8804 | 173, 1678 |
| `incast`, dilated | 1 | load generator is 8.39 ms late | 0 | 372 | 797 | 811 | 804 | 449 | 829, 784, 86.1 |
| `incast`, dilated | 2 | load generator is 7.55 ms late | 0 | 379 | 807 | 831 | 823 | 0 | 838, 769, 104 |
| `incast`, dilated | 3 | load generator is 7.97 ms late | 0 | 382 | 815 | 867 | 846 | 0 | 902, 786, 86 |
| `peak-bursts`, dilated, 9 s | 1 |  | 0 | 38.1 | 1904 | 2455 | 2404 | 0 | 262, 1408 |
| `peak-bursts`, dilated, 9 s | 2 |  | 0 | 39.8 | 1868 | 2293 | 2279 | 380 | 204, 1381 |
| `peak-bursts`, dilated, 9 s | 3 |  | 0 | 37.5 | 1729 | 2002 | 1993 | 0 | 174, 1403 |
| `incast`, 512 KiB | 1 | load generator is 104.86 ms late | 0 | 477 | 958 | 976 | 967 | 12059 | 990, 895, 129 |
| `incast`, 512 KiB | 2 | load generator is 88.08 ms late | 0 | 470 | 955 | 1004 | 966 | 15772 | 1033, 940, 115 |
| `incast`, 512 KiB | 3 | load generator is 113.25 ms late | 0 | 479 | 950 | 967 | 963 | 14536 | 976, 886, 160 |
| 48,000/s, 12 s | 1 |  | 0 | 32 | 103 | 221 | 179 | 0 |  |
| 48,000/s, 12 s | 2 |  | 0 | 33.8 | 181 | 453 | 445 | 7720 |  |
| 48,000/s, 12 s | 3 |  | 0 | 32.6 | 78.8 | 160 | 122 | 189 |  |
| notice, 12 s | 1 |  | 0 | 20.6 | 50.1 | 100 | 58.8 | 277 |  |
| notice, 12 s | 2 |  | 0 | 21.5 | 50.8 | 102 | 54.8 | 150 |  |
| notice, 12 s | 3 |  | 0 | 20.8 | 49.7 | 94.9 | 52.5 | 0 |  |
| unordered, 12 s | 1 |  | 0 | 28.7 | 63.5 | 90.9 | 65.4 | 314 |  |
| unordered, 12 s | 2 |  | 0 | 29.2 | 64.8 | 91.2 | 65.9 | 174 |  |
| unordered, 12 s | 3 |  | 0 | 28.7 | 64.6 | 91.6 | 66.7 | 0 |  |
| the command of `make demo`, exit status 0 | 1 |  | 0 | 29.4 | 67.1 | 118 | 75.5 | 1806 |  |
| `crashes` | 1 | emulator (up) is 285.21 ms late | 0 | 264 | 2226 | 3219 | 3230 | 28864 |  |
| `incast`, dilated, `tcp-striped` | 1 | emulator reads are up to 50.33 ms late | 6 | 709 | 901 | 1101 | 945 | 160506 | 927, 1125, 256 |
| `tcp-cubic`, 12 s | 1 |  | 0 | 22.2 | 1833 | 3759 | 2017 | 0 |  |
| unordered `tcp-striped`, 12 s | 1 |  | 0 | 19.9 | 53.5 | 98.8 | 54.5 | 0 |  |
