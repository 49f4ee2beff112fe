# Priority

Four queued 4 MiB files kept an urgent payment out of the send buffer. The design below was built and measured, and is not yet part of the library.

| Option | Judgement |
| --- | --- |
| A flag in the same sequence space | Not built. The window, the outbox's reads and the receiver's admission all advance in sequence order. |
| `SendOptions::urgent`, with a hidden second connection | Not built. Indexes, events, recovered tags, `outbox_behind` and a group's tag floor would each have to merge two streams, and every sender would attach twice. |
| `urgent` as an option of `connect` and `connect_group` | Chosen. It is an ordinary connection whose name ends in `/urgent`, so the wire, the stores and the receiver are unchanged, and order and keys work too. |

Only the sender's scheduling knows it: a session serves its urgent connections first, and a session with an urgent backlog is polled
first. The two were not measured apart. Credit belongs to the session, so an urgent sender got 25.0% among four.

On a 10 Mbit/s loopback, p99 is 10 to 13 ms beside a backlog and 1.4 to 3.5 ms without. The aim was 1.5 times the idle figure plus
the 2 ms queue target, so 4 to 7 ms. The remaining wait was not analysed; both directions share the one queue of that setup.

Behind 1,000 withdrawn messages of 4 MiB, a fresh one is handed over 13 ms later than otherwise, but the completions take 0.8 s. The probable
cause is that the commit of those outcomes deletes 4 GiB of segments before it returns.
