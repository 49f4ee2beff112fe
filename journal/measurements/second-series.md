# The series after early rates

Commit `af47df6`, set up as in `final-series.md`. Seeds 1, 2 and 3, in ms. All 48 runs were valid, and none had a
violation. The runs called `pullwire-lab run` directly, with the options in `docs/figures/performance.md`.

| Target | Measured | Verdict |
| --- | --- | --- |
| `peak` p99 0.4 of `tcp-bbr` | 69.5, 62.3, 61.7 against 197, 190, 188: 0.33 | met |
| 0.2 of `mptcp` | 0.13 to 0.15, on another machine and dilated 3 times | met there |
| 0.95 of `tcp-striped` | against 63.3, 64.9, 64.9: 0.96 for the medians | **missed** |
| Toward 55 | 62.3; before 67.0; `baseline` 85.6 | **missed** |
| p99.9 0.5 of `tcp-striped` | 0.85; the ideal scheduler has 0.62 | **missed** |
| Notice: 58; wire bytes 1.12 | 46.4; 1.075 | met |
| `peak-cuts` 0.65 of `tcp-striped` | 103 against 131: 0.78; under the 118 that the reference gives | **missed** |
| Dilated `incast`: 790; 125 | 811, 783, 771; 87, 108, 91 | missed on seed 1; met |
| Dilated `incast`: drops 0.01% | 0.29, 0.09, 0.02% | **missed** |
| Dilated `peak-bursts`: 0.01%; 250 | none; 245, 210, 152 | met |
| `incast`, 512 KiB: 0.5% | 0.055, 0.021, 0% | met |
| 48,000/s: 120; 0.01% | 98.5, 118, 708; 0, 0, 0.023% | missed on seed 3 |
| `slow-consumer`: 27,500/s; 256 MiB | worst second 27,600 or more; 233 or less | met |
| `slow-consumer`: a confirmation each second | gaps of 806, 1,350, 1,022 | missed; see below |

`peak` seed 1 had one bad second, and so had `baseline` a minute later; I suspect the host. At 48,000/s the link
is 93% full and the I/O threads are near their limit, so one stall leaves a backlog for seconds. That is a guess
for seed 3: the host made the machine wait three times as long in that round, and I did not trace the run.

## Drops of the cold burst

They are new. The lab's 600 handshakes now really start together, and the simulator shows them too: 509, 330 and 0
packets when dilated, all in the first burst. None of these helped reliably (seeds 1, 2, 3):

| Change | Drops |
| --- | --- |
| No conditional credit while many accounts are new | 829, 330, 1,876 |
| The start-up headroom decays half as fast | 200, 0, 1,508 |
| Headroom 55% instead of 40% | 0, 0, 77 |
| Headroom 62% | 690, 1,353, 1,692 |

So the 55% was luck, and the cause is not the size of the headroom. It remains open.

## The gap when a slow consumer speeds up

All long gaps began at 14.05 s, even for messages of 2 KB. The application then frees 100 MB at once, and the queue
of memory requests empties for a moment. My reading: memory then counts as open, backlogged senders ask for 8 MiB
each instead of 64 KiB, and everyone else waits behind them. Commit `91d5720` keeps memory closed for 50 ms after
any request had to wait. Alternating runs on a contended host:

| | Seed 1 | Seed 2 | Seed 3 |
| --- | --- | --- | --- |
| Longest gap before | 1,648 | 1,317 (invalid) | 1,577 |
| After | 1,442 (invalid) | 719 | 752 |
| Socket drops before; after | 19,046; 9,755 | 25,114; 0 | 14,665; 809 |
| Taken in the worst second, before; after | 27,697; 27,444 | 27,368; 27,365 | 27,067; 27,844 |

The simulator never showed this gap. Its second `incast` burst went from 770 and 771 ms (seeds 2, 3) to 768 and
803. On a host that is badly short of CPU a near, busy sender can still wait for seconds: 4.5 s in one invalid run.

## Every run

| Run | Seed | p50 | p99 | p99.9 | Worst second | Drops, % | Bursts |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `peak` | 1 | 26.7 | 69.5 | 168.6 | 185.7 | 0.0089 |  |
| `peak` | 2 | 25.8 | 62.3 | 119.6 | 70.2 | 0 |  |
| `peak` | 3 | 25 | 61.7 | 116.9 | 63.9 | 0 |  |
| `peak`, `tcp-striped` | 1 | 19.6 | 63.3 | 140.6 | 70.6 | 0.0098 |  |
| `peak`, `tcp-striped` | 2 | 20.4 | 64.9 | 141.1 | 72.2 | 0.0191 |  |
| `peak`, `tcp-striped` | 3 | 19.7 | 64.9 | 138.6 | 71.1 | 0.0026 |  |
| `peak`, `tcp-bbr` | 1 | 20.1 | 196.6 | 779.7 | 299.8 | 0.0014 |  |
| `peak`, `tcp-bbr` | 2 | 21.1 | 190 | 583.6 | 293.4 | 0.0075 |  |
| `peak`, `tcp-bbr` | 3 | 20 | 188.4 | 649.4 | 270.5 | 0 |  |
| `peak`, `baseline` | 1 | 27 | 142.2 | 434 | 431.1 | 0.0266 |  |
| `peak`, `baseline` | 2 | 26.8 | 85.6 | 154.4 | 94.9 | 0.0251 |  |
| `peak`, `baseline` | 3 | 25.9 | 84.9 | 147.3 | 87.8 | 0 |  |
| unordered | 1 | 24.5 | 54.9 | 87.9 | 55.3 | 0 |  |
| unordered | 2 | 25.1 | 55.1 | 86.9 | 56.3 | 0 |  |
| unordered | 3 | 24.3 | 55.5 | 86.9 | 56.5 | 0 |  |
| unordered, `tcp-striped` | 1 | 19.5 | 57.1 | 104.8 | 71.1 | 0 |  |
| unordered, `tcp-striped` | 2 | 20.2 | 52.9 | 98.1 | 56.9 | 0 |  |
| unordered, `tcp-striped` | 3 | 19.6 | 53.3 | 94.6 | 54.8 | 0.0042 |  |
| 48,000/s | 1 | 27.3 | 98.5 | 205.5 | 149.6 | 0 |  |
| 48,000/s | 2 | 27.5 | 117.5 | 235.5 | 223.4 | 0 |  |
| 48,000/s | 3 | 29.4 | 707.9 | 1339.6 | 1294 | 0.0225 |  |
| notice | 1 | 20.3 | 47.1 | 99.6 | 50.6 | 0.0037 |  |
| notice | 2 | 21.1 | 46.4 | 100.9 | 52.9 | 0.0015 |  |
| notice | 3 | 20.4 | 46.2 | 91.6 | 49.7 | 0 |  |
| `peak-cuts` | 1 | 26.8 | 74.9 | 163.1 | 104.8 | 0.0047 |  |
| `peak-cuts` | 2 | 27.3 | 73.6 | 161.9 | 97.7 | 0 |  |
| `peak-cuts` | 3 | 27.3 | 75.3 | 153.8 | 102.7 | 0.0009 |  |
| `peak-cuts`, `tcp-striped` | 1 | 21.2 | 87.6 | 224.9 | 117.4 | 0 |  |
| `peak-cuts`, `tcp-striped` | 2 | 22.1 | 94.2 | 227 | 136.6 | 0.0102 |  |
| `peak-cuts`, `tcp-striped` | 3 | 21.4 | 96.9 | 217.6 | 131.3 | 0.002 |  |
| `incast` | 1 | 478.1 | 934.7 | 949.8 | 940.7 | 0.1947 | 949.8, 864.6, 91.1 |
| `incast` | 2 | 462.4 | 924.5 | 940.9 | 929.7 | 0 | 952.9, 786.4, 111.8 |
| `incast` | 3 | 451.9 | 912.5 | 924.8 | 916.7 | 0.0822 | 936.9, 799.3, 205.8 |
| `incast`, 512 KiB | 1 | 458.2 | 933.3 | 967 | 945.5 | 0.055 | 974.4, 903, 118.4 |
| `incast`, 512 KiB | 2 | 455.2 | 955.1 | 958.5 | 957.7 | 0.0206 | 958.9, 827.3, 91.7 |
| `incast`, 512 KiB | 3 | 430.5 | 940.9 | 947.7 | 943.2 | 0 | 971.2, 851.7, 93.6 |
| `incast`, dilated | 1 | 368.7 | 811.3 | 884.5 | 852 | 0.2905 | 890.2, 811.3, 86.5 |
| `incast`, dilated | 2 | 370.8 | 805.4 | 869.4 | 814.5 | 0.0902 | 912.8, 782.6, 108.4 |
| `incast`, dilated | 3 | 370.7 | 818.1 | 872.8 | 826.2 | 0.0245 | 906.5, 771.2, 90.7 |
| `peak-bursts` | 1 | 33.3 | 1881.8 | 2578 | 2568.1 | 0.2734 | 241.6, 2206 |
| `peak-bursts` | 2 | 32.9 | 1664 | 2254.9 | 2250.3 | 0.0573 | 187.6, 1786.9 |
| `peak-bursts` | 3 | 31.5 | 1553.2 | 1879.3 | 1874.6 | 0 | 188.1, 1326.7 |
| `peak-bursts`, dilated | 1 | 36.4 | 1794.3 | 2337.9 | 2273.4 | 0 | 245.3, 1207.6 |
| `peak-bursts`, dilated | 2 | 37.9 | 1775.2 | 2195.7 | 2174.5 | 0 | 210, 1104 |
| `peak-bursts`, dilated | 3 | 35.5 | 1643.8 | 1869.2 | 1858.9 | 0 | 151.9, 1142.6 |
| `slow-consumer` | 1 | 329 | 9317.1 | 10859 | 10893.6 | 0.0751 |  |
| `slow-consumer` | 2 | 334.4 | 9536.2 | 10655.7 | 10684.9 | 0.1358 |  |
| `slow-consumer` | 3 | 335.3 | 9175.6 | 10222.6 | 10240.5 | 0.0036 |  |

## Repeated at `40394b9`

All nine runs were valid, with no violation. `peak` p99 was 60.9, 62.1 and 64.1 ms against 64.3, 65.8 and 64.1 for
`tcp-striped`. The second burst of `incast` took 775, 786 and 1,082 ms; seeds 1 and 2 dropped nothing, and **seed 3
dropped 1.13%**, all in that burst. I did not trace it. Conditional credit treats silence as permission, so a receiver
that stalls for a few milliseconds just as a burst begins gets the whole of it; that would look like this.
