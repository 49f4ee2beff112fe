# Expiry: only the sender withdraws

A message's deadline is a time on its sender's session clock; the receiver only drops an expired message and pulls it again, and moves its estimate of that clock later only on proof.

**Problem.** The first frame stated the remaining lifetime, counted from its arrival. Independent testers (models) found three faults. Time in a TCP
queue did not count, so an outage made a hand-over seconds late. After 15 s of silence the receiver withdrew an expired message itself, which
ended one an hour early after a correction of the sender's clock. And a consumer checked the expiry after only the first of two lock waits.

| Option | Result |
| --- | --- |
| Age TCP data by the excess delay of the latest status | The former fix. It could not tell a delay from a suspended sender, so it applied only to data that had waited a second in the socket. |
| Map the deadline with the smallest offset between the two clocks | The prototype. It passed 68 simulated outages, but that offset includes the shortest delay: with a round trip of 1.5 s, a message was handed over 1.1 s after its expiry. It also ignored a suspension of the receiver, after which a message was handed over 7.5 s late. |
| Map it with a proven lower bound, on a clock that counts suspensions | Chosen. The bound starts at the handshake's reply. A status can only lower it, and only the echo of a pull raises it. |
| Let the sender convert the deadline with the latest window's timestamp | Argued only. It is as safe, but each delayed window would drop unexpired messages. |
| Compare the two wall clocks | Rejected: a gateway's clock error would then drop valid messages for good. |
| No margin of one second | `OverloadedApplicationStaysBusyWhileMessagesExpire` fails: an overloaded application always finds a just expired message at the head of its queue, and waits. |

An estimate that is too early is harmless. The message is dropped and pulled again, and the echo of that pull corrects the estimate. That covers a
suspended sender, a slow clock and a late handshake reply with one rule.

`pullwire receive` keeps messages in a queue of its own, and ran the program for a file that had expired there. It now checks `is_expired`
first, as a consumer does. Such a file ends as `unknown`, because the library has handed it over.

**Cost.** Ordered messages behind an expired one wait for their own sender, however long it is silent.

**Limit.** The receiver has no evidence of a forward step of a silent sender's wall clock, or of a pause that stops all its own clocks.

**Checks.** The simulator's oracle bounds every hand-over by the expiry plus one second, plus only the time for which all clocks of that receiver stood still.
`ConsumerExpiry` queues two table locks in PostgreSQL, which grants them in order, so the worker's claim succeeds exactly between them. A random
race had shown that fault in only 1 of 20 trials.

This page supersedes the corrections in [the first fix](bugs/expired-message-handed-over.md), and [the early withdrawal](bugs/unexpired-message-withdrawn.md).
