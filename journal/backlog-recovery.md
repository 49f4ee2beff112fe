# The order of the grants after an outage

Figures are the simulated worst-second p99 in ms, seed 1, one run each.

## Problem

After an outage of 1 s at the peak, equal shares give the busiest gateways half of their arrival rate, so their wait grows for 2 s more. First in, first out would reach about 1,150.

## Design

Ages are a poor key. A sender can lie about them, a restarted gateway's messages are all new to it, and a gateway whose `send_buffer` is full hides its oldest ones.
But after a common outage the backlogs are in proportion to the rates, so **shares in proportion to the backlogs** send the oldest data first.

`BacklogRecovery` multiplies each weight by the backlog over the mean backlog, at least 0.5, and by the size of the message in transfer over 128 kB, from 1 to 8. The product is at most 32.
It starts when a quarter of the sessions, and 32 names, wait with backlogs for 100 ms of the link, and lasts at most 4 s. A false age changes no weight. A false backlog raises one for those 4 s.
An account keeps its class, young or old, during a recovery, so healthy senders still go first.

## Options

| Option | `peak-restart` | `group-gateway-restart` |
| --- | --- | --- |
| Before | 3,562 | 3,838 |
| Weight by backlog, at least 1 | 2,926 | |
| At least 0.25, and an old account stays old until it has drained | 2,413 | 3,699 |
| By the peak backlog of the recovery | 2,305 | 3,529 |
| That, times the message's size over 128 kB, up to 8 | 1,645 | 3,599 |
| That, but over 32 kB, up to 32 | 2,008 | 3,621 |
| By the present backlog, times the size over 128 kB, up to 8 | 1,569 | 3,548 |
| That, and data is old after 100 ms | 1,568 | 2,934 |
| That with a single class | 1,546 | 2,577 |
| Classes are kept during a recovery; at least 1 | 1,572 | 2,630 |
| The same with at least 0.5 (chosen) | 1,553 | 2,536 |

Those runs last 6 to 9 s. The whole scenarios have 1,522 and 2,618 with the final code.

- **Memory was the hidden limit.** With 600 senders side by side, the partial messages filled the memory budget, and admission then shared the link equally. The size factor finishes large messages first.
- **The classes starved the group.** All its backlogs began young, and those that passed 1 s fell to an eighth of the link.
- With a floor of 0.25 and that hysteresis, the hubs of `regional-outage` went from 87 to 855. They have 87 and 88 on seeds 1 and 2 with the final code.
- A stop of the receiver and all gateways of `peak` for 300 ms costs 505 instead of 784.
- **The first version made `incast` drop 0.13 to 0.16%,** because the end of a message got the lowest weight. A message in transfer now counts whole. A floor of 1 also ended the drops, but took `peak-restart` to 1,769.
- **The cost:** the first 4 s of a lasting overload count as a recovery. In `near-and-distant` the distant senders' p50 rises from 248 to 826, and the p99 of all falls from 6,303 to 4,650.

## A few large backlogs starved the others

A tester (a model) added ten gateways with 1 Gbit/s and a backlog of 4 MiB messages to `peak` at 30,000 messages/s. One burst from all gateways then started a recovery,
in which the ten had a factor of 256, and the starved senders kept it going. The first three columns are the p99 of the 220 city branches. The restarts are worst-second p99s; `peak-restart` was cut to 7 s.

| Rules | 64 KiB burst, 1 s after the backlogs | 64 KiB burst, with the backlogs | 512 KiB burst, 1 s after them | `peak-restart` | `group-gateway-restart` |
| --- | --- | --- | --- | --- | --- |
| No factors | | 84 | 582 | | 3,389 |
| The first version | 1,991 | 2,022 | 2,544 | 1,468 | 2,633 |
| The larger of the two factors | 221 | | | 2,632 | |
| A product of at most 16 | 477 | | | 1,714 | |
| A product of at most 32 | 809 | | | 1,467 | |
| That, and a start after 100 ms of waiting | 86 | 84 | 2,181 | 1,606 | 2,542 |
| At most 32, and backlogs for 200 ms, of which a name has at most 1 MiB | | 84 | 2,598 | 1,556 | 2,536 |
| That, and no factor for a backlog from over 500 ms before the start | | 84 | 762 | 1,556 | 2,536 |
| The same with backlogs for 100 ms (chosen) | 86 | 84 | 762 | 1,520 | 2,568 |

The whole `peak-restart` went from 1,555 to 1,560, and `peak-bursts` from 1,872 to 1,933. The p99 of a burst of 64 KiB from 600 idle gateways, as the median of 30 seeds, went from 88 to 82, and with a buffer of 512 KiB from 111 to 99.

## What remains

Large backlogs that begin together with a long burst look like the busiest senders after an outage, and get the factor. A link that drains 1 MiB of each name in under 100 ms has no recoveries.

`group-gateway-restart` misses 1,600. Each gateway has only a few messages for each member, so a backlog's size says little about its age: 40 kB may be the oldest data and still have the lowest weight.
The gateways do not know those ages either. A queue ordered by the time at which the receiver learned of each byte was not built; by estimate it reaches about 1,900.
