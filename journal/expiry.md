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
first, as a consumer does. Such a file ends as `unknown`, because the library has handed it over. That check covered only the first message of a batch,
which [an independent test found](bugs/expired-file-in-a-batch.md).

**Cost.** Ordered messages behind an expired one wait for their own sender, however long it is silent.

**Limit, and its proof.** A receiver decides from its packets and its own clocks. Take a message with an hour to live that waits in the queue, and a network that
delivers nothing more. The application asks for it two seconds later, by the receiver's clocks. Three histories give the receiver the same packets and the same readings:

| History | The message |
| --- | --- |
| Nothing else happens. | Has almost an hour left. |
| The sender's wall clock is set forward by two hours just after the transmission. | Expired two seconds ago. |
| All clocks of the receiver's host stop for two hours. | Expired an hour ago. |

Every receiver therefore acts alike in all three. It hands the message over late in the last two, or it withholds it in the first. Withholding amounts to this rule: hand
over an expiring message only on a statement that its sender made within the last second. That rule is no fix:

- It does not cover the third history. The clocks can stop after the statement has arrived, and it then still looks recent. The same holds for a pause of the process
  between the last check and the application's first instruction, which no check can follow. One of 210 random pauses of a busy Python consumer gave a late `apply`.
- For the second history, a statement is provably recent only if it answers a question of the last second. With a round trip above one second there is none, so no message with
  an expiry would ever be delivered. On other paths, an outage, or the kill of a sender with an outbox in memory, would lose unexpired messages that had already arrived.

So the receiver hands the message over. The outcome stays true, and a sender that can be heard withdraws the message: `SteppedClockTest` checks both on real processes.

A sender's clock that runs fast makes the estimate follow the upper bounds, which include the shortest one-way delay. That delay then adds to the second. This is argued only; the simulator has no drift.

**Checks.** The simulator's oracle bounds every hand-over by the expiry plus one second, plus only the time for which all clocks of that receiver stood still since the message was accepted.
A stop that a later status shows [invalidates the deadlines](bugs/detected-clock-stop-ignored.md).
`ConsumerExpiry` queues two table locks in PostgreSQL, which grants them in order, so the worker's claim succeeds exactly between them. A random
race had shown that fault in only 1 of 20 trials.

This page supersedes the corrections in [the first fix](bugs/expired-message-handed-over.md), and [the early withdrawal](bugs/unexpired-message-withdrawn.md).
