# A slow application got 82 s of one sender's work ahead of all others

**Found by.** An independent tester (a model) of the receiver.

**Symptom.** With 10 ms per message of 2 KiB and one gateway with a backlog, another gateway's message had no outcome in
30 s.

**Cause.** The work ahead had a floor of a sixteenth of the budget. The open window also admits a whole backlog before
any rate is known, so removing the floor would not suffice.

**Fix.** After three periods of a second in which the application worked and its queue was never empty, its measured
need replaces the floor. If the queue has 1.75 s more and another sender waits, the end of the queue is dropped and
comes again through the admission's round robin. Each connection keeps one turn. Reordering the queue was not built,
since the other sender would still wait for admission.

**Tests.** `SlowApplicationTest`.

**Cost.** The dropped messages are transmitted again. An application that moves messages into a queue of its own is not
seen as slow.

**Later.** The floors of 64 KiB still delayed a sender for a minute if the messages were small. See
[turns counted in messages](turns-counted-in-messages.md).
