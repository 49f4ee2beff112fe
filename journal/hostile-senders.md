# Limits on an authenticated sender

**Problem.** Message memory was bounded, and overspending ended a session. Reading the receiver
showed three other things that a sender with a valid certificate controls: the demand that it
reports, the bookkeeping that it causes, and how often it attaches. The fuzzers would not find
these, as nothing crashes. So `simulate --hostile` got a scripted sender for each, with up to 64
sessions under one name.

`peak.toml` for 6 s, simulated, p99 of the honest senders and the simulator's peak RSS. The control
was 83 ms and 239 MB before; other work had lowered it to 65 ms and 196 MB by the "after" column.

| Abuse, sessions | Before | After (64 sessions) |
| --- | --- | --- |
| ignore credit, trickle, open streams; 1 and 64 | 83 ms | 65 ms |
| inflate demand, 1 | 83 ms | |
| inflate demand, 64 | 1,629 ms | 65 ms |
| inflate demand and RTT, 1 | 158 ms | |
| inflate demand and RTT, 64 | 1,063 ms | 65 ms |
| list oversized messages, 64 | 5.5 GB | 290 MB |
| claim confirmed ranges, 1 | not finished after 65 s of CPU, 1.7 GB | 250 MB |

## Credit must be earned

The first design judged each session every 100 ms, and throttled one that had wasted 4 MiB. That
was too late (a session claiming a 4 s RTT had booked the calendar by then), and it started afresh
with each session and each reconnect.

Capping the claimed rate at a multiple of the measured one was considered and not built: an honest
idle sender on a fast path would have to ramp up for every burst. Instead each name has one decaying
sum, granted minus four times arrived, which caps its demand. A pure waster gets 8 MB once and then
2 MB/s. Any sender that uses a quarter of its credit never meets the cap: `incast` and five
`scenarios/extra` files gave identical figures with the cap on and off.

**Wrong guess.** With the cap alone, 64 sessions were worse than before: no grant at all for over a
second. The allowance was the suspect, then the fair-share arithmetic. A print showed the calendar
refusing everything. Sessions that had not yet reported an RTT counted as the nearest senders, which
made the burst detection time zero; each request then put all standing credit on the calendar
again. Honest senders that attach together could have done the same. Now an unknown RTT does not
count, a name counts once in the delay profile and the burst detector, and such reservations take
at most a tenth of the link. These three went in together and were not measured apart.

## Bookkeeping

A rejection of an oversized message costs the sender 4 bytes and the receiver about 650, outside the
memory budget. Charging receipts to the budget was rejected, because they outlive their sessions and
would shrink it for everybody. Ending the session was rejected too, because an honest application
that settles out of order makes the same entries. Above two full windows of entries, the name's
sessions get a window of 256 messages, which lets them merge their receipts and so never deadlocks.

Counting entries every 100 ms let 64 sessions overshoot to 620 MB. Counting also after every 8,192
frames gave 290 MB.

A profile of that run showed 8 s of CPU that the simulated latency did not: the receiver repeated
the whole unacknowledged outcome log every round trip. Pacing the repeat at 500 µs per run cut the
run from 8.5 to 1.8 s of CPU.

## Attaches

An attach reads all of a name's receipts, so its cost is the sender's to choose. Attaches are charged
by request bytes and receipts read. The first version checked in the shard, after the store read,
and refused attaches still cost 35 s of CPU in a 4 s run. Checking before the read left 6 s, most of
which is the hostile sender building its requests.

## Handshake flood

One source with valid tokens filled 4 x 1,024 slots, and the process grew from 15 to 209 MiB, as
OpenSSL holds 47 KB per open handshake. 512 slots per thread still allow 3,400 handshakes/s at
600 ms each, which is more than the CPU allows.

## Left alone

CPU time is shared by bytes. A packet can carry about 200 empty messages, and so costs about 200
times the per-message work. Charging link credit per message would fix that, but changes the credit
equation at both ends; `rate_cap` is the remedy for now.
