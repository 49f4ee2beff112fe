# Admitting only into resident memory

Problem: `incast` dropped nothing in simulation, but 3.1% on real sockets with time dilated 5 times, and
2.5% undilated. 37,244 of the 37,692 drops were at the receiver's sockets, with the ingress queue nearly
empty. They came in the first 200 ms of each burst, while RSS rose from 140 to 317 MB.

Cause: a burst has 256 messages of 1 MiB admitted at once. The first packet of each touches a fresh huge
page on an I/O thread, which takes up to 8 ms in this virtual machine. The arena prefaulted only a quarter of
the budget, and returned half of it after each burst.

Options:

- Touch the whole budget in `Receiver::open`. Every small receiver would pay 256 MiB and up to a second.
- Small pages: the same total cost, spread over the I/O threads' packets.
- Touch pages on a background thread, and let admission wait for them. Chosen. The senders wait a little
  longer for admission, which is ordinary back-pressure, instead of losing packets.

Result on an idle machine, alternating with the baseline, seed 1:

| `incast` | Socket drops | Second 1 MiB burst |
| --- | --- | --- |
| Baseline, undilated | 7,570 to 10,301 | 825 to 1,167 ms |
| With this change, undilated | 1,107 to 4,925, nearly all in the cold start | 760 to 786 ms |
| With this change, dilated | 0 | 774 ms |

The baseline differs in more than this change. The cost: the arena keeps what it has touched, up to the
budget. `slow-consumer` then had an RSS of 291 MiB, as buffers up to 32 KiB came from the heap on top of a full
arena. Only those up to 8 KiB do now.
