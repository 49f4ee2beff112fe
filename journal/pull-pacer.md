# The pull pacer: arrival calendar against even pacing

Figures are simulated, seed 1 unless stated. Commit `7d2335f` has both pacers; "even" reserves link time
when the grant leaves instead of when its data arrives, and is otherwise the same code. It was removed in
the next commits.

| Scenario, buffer | Calendar | Even |
| --- | --- | --- |
| `peak`, 4 MiB: p99 | 63.6 ms | 64.0 ms |
| `peak`, 512 KiB: p99, drops | 65.3 ms, 0.080% | 68.4 ms, 0.118% |
| `incast`, 4 MiB: second 1 MiB burst, 64 KiB burst, drops | 740 ms, 87 ms, 0 | 783 ms, 144 ms, 0 |
| `incast`, 512 KiB | 776 ms, 106 ms, 0.24% | 915 ms, 121 ms, 0 |
| `incast`, 256 KiB | 826 ms, 105 ms, 0.35% | 932 ms, 124 ms, 0.006% |
| `peak-bursts`, 4 MiB: 64 KiB burst, 1 MiB burst, drops | 249 ms, 2,143 ms, 0 | 335 ms, 1,741 ms, 0 |
| `peak-bursts`, 512 KiB | 380 ms, 3,060 ms, 0.18% | 680 ms, 3,286 ms, 0.10% |

The calendar drains small bursts much sooner and holds the link fuller. The surprise: with a shallow buffer
the even pacer drops *less*, the opposite of the idealised model. Here it leaves the link idle more, since it
also counts the presumed standing credit of a burst against its grants. The calendar was kept for its drain
times; its drops stay under 0.5%.

## How the calendar is used

First idea, dropped on paper: book the earliest free slot and release the grant one round trip before it.
Distant senders then keep pushing the free edge away, and a near sender's top-up waits 30 ms. Instead the
calendar only answers "would this overfill the queue at any time?", and a weighted max-min rate per account
provides fairness.

## What had to be added, and what each gained

- **Shares that sum to 1.4 links.** Distant senders finish first, so the last ones have short round trips.
  Against 1.15: the second `incast` burst 748 ms instead of 762, and the 64 KiB burst at peak 246 instead
  of 250. It starves near senders under lasting overload, so it decays while an account keeps being refused.
- **Presumed standing credit.** When a burst is detected, every sender's standing credit is reserved at its
  arrival time. Without it, `peak-bursts` dropped 2,057 packets instead of 672.
- **Feedback from the measured queue.** Errors in the model add up at 93% load. Raising the model's queue
  to what the one-way delays show took the drops at 48,000 messages/s from 530 and 224 (seeds 2, 3) to 0.
- **Headroom by buffer depth.** `incast` with 512 KiB dropped 0.57% at 97.5% of the link, 0.21% at 94% and
  0.02% at 90%. The drops come when memory admits a new wave of senders. Headroom now grows with the square
  root of round trip over buffer time: 2.5% at 4 MiB, 7% at 512 KiB. Smaller grants, less standing credit
  and less overcommitment each helped far less.
- **Priority by nearness.** In the catch-up of `slow-consumer`, a hub with a 5 ms round trip got no grant for
  750 ms. The likely cause: refused distant senders had aged to the same priority, and kept the future full.
  The queue that a refused grant may cause now depends on its sender's nearness. The longest gap between
  confirmations fell from 1,123 to 739 ms, but was 1,040 on seed 2.
- **More link for large reservations.** The remaining gaps were 4 MiB messages at a fair share of 3 MB/s.
  While memory is short, an account's weight now grows with its oldest incomplete message. First version:
  folded into the configured weight, which switched the overcommitment off; all senders of a wave then finished
  together and `peak-bursts` dropped 1,003 packets. I first blamed conditional credit, and withdrawing it
  changed nothing at all.
- **A faster end to starvation.** On real sockets the gap was still 1,071 ms. The overcommitment now decays
  three times as fast, and a lagging application gets 250 ms of work ahead instead of 350. Together they took
  the simulated gap from 779 and 919 ms (seeds 1, 2) to 564 and 660, and cost the second `incast` burst about
  10 ms.
- **Headroom while senders are new.** With time dilated 5 times, the cold burst of `incast` dropped 0.14% to
  0.27%, in simulation and on real sockets alike. Two wrong guesses first: capping the first window at 4 KiB
  (1,318 drops against 1,381) and withdrawing conditional credit (no change). A trace showed 1.3 to 1.7 times
  the link rate between 32 and 56 ms. The likely cause is that a new sender guesses its rate, too high by five
  under dilation, so its data arrives later than booked. The pacer now leaves up to 40% of the link free while
  many accounts are new: no drop on four seeds, and 94 instead of 1,453 with a 512 KiB buffer. The cold burst
  takes 30 to 70 ms longer.

## Reserving the first free time instead of refusing (failed)

Refusals need the priority by nearness and the decaying overcommitment. Commit `2603c00` removes both: a grant
takes the first time at which it fits, and is released one round trip earlier. It is reverted. Seed 2:

| Variant | 48,000/s: p99, hubs' p99, drops | `incast`: drops | 512 KiB: drops |
| --- | --- | --- | --- |
| Refusing (kept) | 82, 139 ms, 0.003% | 0.096% | 0.13% |
| First free time, as far ahead as a distant sender | 73, 68 ms, 0.37% | 1.0% | 1.4% |
| The same, one waiting grant per account | 98, 198 ms, 0.034% | 0.49% | |

It is fair to near senders, as hoped. But their refused grants had been the pacer's only quick correction:
once they too are booked 30 ms ahead, nothing can answer a queue that the model did not predict. That is my
explanation; I did not isolate it. (The 0.096% of the kept pacer was a fault fixed in `early-rate.md`.)

A near sender could still starve behind distant senders' *top-ups*, whose priority aged like that of a backlog.
My first fix, ageing every refused grant further, only raised theirs too. Top-ups no longer age.
