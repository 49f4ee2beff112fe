# The busiest senders after a backlog

Figures are simulated, in ms, one run each.

## Problem

At full size the busiest gateways caught up 10 to 17 s late, while the database was near its limit and their machines were half idle.
[The recovery of the link](backlog-recovery.md) did not help, for three reasons.

1. **Memory had equal turns.** When the application or the memory is the limit, those decide the shares. The light senders catch up first, and the busiest ones take over their backlog.
2. **The ready queue gave a sender at most the rest of one batch in each round.** The busiest sender's admitted messages then waited there instead.
3. **A full send buffer hid the backlog.** The link's shares followed the bytes that a sender could transmit, which exclude those on disk, those without memory, and those that the application still holds.

Neither the send buffer's size nor a quota limited the rate.

## Design

- `AdmissionRecovery` multiplies a turn at memory by the session's pending bytes over the mean, from 1 to 32. No turn shrinks, so a round at most doubles.
  The factor is also limited to 62 ms of the application's work. Otherwise one large backlog would get turns of 8 s from a slow application.
- It lasts while the sum of the backlogs falls by 5% in 4 s, and ends when that sum doubles. A fixed 4 s is too short: a backlog of 1 s takes 10 s to drain at a load of 90%.
- Meanwhile a turn in the ready queue takes all messages that the sender had at its start, in up to that many batches.
- The link's recovery uses the pending bytes too, and keeps its limit of 4 s.
- A sender whose connection refuses messages assumes that the input continues at the rate that filled it, and reports the difference to what it has accepted since.
  A flag for a full buffer was not built. Any constant for it is wrong for either a short or a long outage.

## Options

200 gateways offer 9,000 messages/s to an application that takes 10,000, and 4,000 for 2 s. The busiest has 5% of the load. First in, first out would give about 1,300.
The last column is from `slow-consumer`, a lasting overload that must follow the weights: the p99 of its 350 lightest gateways.

| Option | p99, batches of 256 | p99, batches of 64 | Light gateways |
| --- | --- | --- | --- |
| Before | 3,796 | | 570 |
| Turns by backlog for 4 s | 2,322 | | |
| Extended by each fall of 10% | 1,394 | | 1,057 |
| That, and ended when the backlog doubles | 2,297 | | 577 |
| That with a fall of 5%, and the limit of 62 ms | 1,862 | 3,267 | |
| That, and a turn that a batch cuts short continues, up to one batch | 1,732 | 2,689 | |
| Instead, a turn takes what its sender had, also outside a recovery | 1,672 | 1,594 | |
| The same only in a recovery (chosen) | | 1,603 | 591 |

The third row is best after a short overload, but makes light senders pay for the first 4 s of a long one.
The median of the first case rises from 278 to about 520, because all senders now share the backlog.

Worst-second p99 after a restart:

| Scenario | Before | Turns at memory | And the pending and blocked bytes on the link |
| --- | --- | --- | --- |
| 300 gateways, 52 MiB of memory, 1 s | 2,964 | 2,027 | 1,914 |
| `peak-restart` | 1,795 | 1,795 | 1,537 |
| `peak-restart` with an outage of 1.4 s | | 2,971 | 1,970 |
| `group-gateway-restart` | | 2,601 | 2,587 |

`peak-bursts` went from 1,799 to 985. `peak` and `peak-cuts` did not change. The bursts of `incast` went from 780 and 795 to 827 and 788.

## What remains

- While a backlog grows or stays, equal weights still put it on the busiest senders. That is what `weight` promises.
- A sender that claims a large backlog, and varies its claim, can keep a recovery of the memory going while many others wait for memory. It cannot start one.
- `group-gateway-restart` gains nothing: each gateway has only a few messages for each member.
