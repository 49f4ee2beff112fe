# The order of memory admission

Figures are simulated: the burst of `large-burst` in ms, whose link limit is 2,621. Seeds differ by about 200.

## Problem

Requests were admitted oldest first. Near senders ask first and are fast, so they filled the link and left memory unused.
The slow ones came last, filled the memory, and left the link half idle for 2 s.

## Rule

Memory and link are two resources, and both stay busy only if the admitted transfers are the same mix as the waiting ones. The
queue sums by how much each admitted transfer was longer than the mean of those waiting, and admits the longest one whenever that sum is
negative. The proportion follows from the requests, so there is no period to fit. A transfer that would outlast all the others goes at once.

| Option | Burst |
| --- | --- |
| Oldest first, with the pull pacer | 4,683 |
| Oldest first, with the scheduler and larger pools | 4,159 |
| The rule, with those pools; a transfer takes a round trip plus size ÷ rate | 3,905 |
| The rule aims at 1.3 times the mean; at twice the mean | 3,890; 4,431 |
| Chosen: the former pools; a transfer also takes a round trip per doubling above 64 KiB | 3,730 to 4,034 |
| Three round trips per doubling | 3,734, with 1.1% dropped |
| Larger pools again | 3,727 to 3,853, and 243 to 254 of 256 MiB used |

The round trips matter because most senders have not measured their rate when they ask, and a slow one then reports more
than a fast one that has. Larger pools were not kept: they gain little, and a full budget fragments the arena.

The target of 3,200 is missed. The 8% of headroom that this buffer of 0.5 ms needs makes 2,940 the best case, and 0.5% is
dropped where the pacer, with a half-idle link, dropped nothing.
