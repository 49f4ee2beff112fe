# The pacing backoff took an overflow for random loss

`PacingBackoff` falls faster and further, exempts a session only after 64 KiB, and resumes if the full rate raises a loss that it had classified as random.

This supersedes the constants of [the first fix](shared-buffer-overflows.md).

**Symptom.** Network 7400072 dropped 21.4% after a change of timing, and up to 46% with other seeds. Five receivers fill 49 Mbit/s to about 90%, behind a buffer of 16 KiB.

**Causes,** from a trace of each interval.

- At 1/32, about 21 concurrent transfers still fill the link, and the backlog from the first second has more. The loss stayed near that of the first interval,
  so it was classified as random. The full rate then raised it from 37 to 67%, and 37% was tolerated for the rest of the run.
- A session was exempt after 16 KiB without loss. At 10% loss, a quarter of the sessions achieve that by chance, and then send bursts of the buffer's size.

**Options.** All runs are simulated, on seeds 1 to 24 of that network, which were also used for tuning. The p99 is the geometric mean.

| Variant | Mean drops | Worst | p99, ms |
| --- | --- | --- | --- |
| Before | 26.2% | 46% | 945 |
| Chosen: all four changes | 16.0% | 18% | 887 |
| Chosen, but exempt after 16 KiB | 17.3% | 22% | 1,050 |
| Chosen, but the lowest factor is 1/32 | 20.1% | 39% | 870 |
| Chosen, but a loss over 30% divides by 4, not 8 | 17.3% | 21% | 891 |
| Only the exemption after 64 KiB, and the decay of the initial loss | 22.4% | 45% | 881 |
| Chosen, but no session is exempt | 14.9% | 18% | 950 |
| Exempt after 16 KiB, and a lowest factor of 1/128 | 16.6% | 18% | 1,434 |
| Exempt after 16 KiB, and a loss over 30% backs off in its first interval | 16.4% | 22% | 1,104 |

In an earlier variant, resuming the backoff lowered the two worst seeds from 34 and 38% to 22 and 32%. A backoff in the first interval was not kept, because every stall would start one.

**Wrong guesses.**

- That idle senders start at the rate of an outdated window. Sending them the new limits changed the mean of 8 seeds from 26.8 to 27.4%.
- That queueing delay tells an overflow from random loss. The ingress queue measured 0.1 ms at 40% loss, because bursts overflow a buffer that is empty between them.
- Bursts of one packet, a slower recovery above 4% loss, and two lossy senders during a backoff: each was within the noise.

**Cost.**

| Case | Before | After |
| --- | --- | --- |
| The 56 networks that dropped over 2%, of 1,200 from seed 9,100,000 | 4.95% dropped | 4.89%; p99 up 2%, by over a quarter in 2; no collapse in either |
| Four senders with 16, 20 or 27% random loss, 12 seeds each | 6.0 MB/s | The same; p99 up 6 to 10% |
| `incast`, `lossy-path` | | The same latencies |
| `narrow-link` | p99 3.26 s | 3.73 s |
| Networks 201912, 202197, 202341 and 7301174: drops | 11.8, 16.8, 15.2 and 15.7% | 11.2, 15.1, 14.0 and 13.0% |
| Their p99 | 3.0, 1.6, 6.6 and 0.8 s | 2.3, 2.2, 8.6 and 1.0 s |

**Tests.** `SharedLinkRunTest` and `PacingBackoffTest`.

**Open.** Network 7510909 has three senders, so it starts no backoff and still drops 30%. Four senders with 35% random loss deliver under half of a load of 6 MB/s,
before this change and also with the backoff disabled. That cause was not examined.
