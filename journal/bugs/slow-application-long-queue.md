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

**Open.** In seed 13056517 of the simulator, a distant sender had no outcome for a minute, while the application settled about
five messages per second throughout. The sender waited 22 s for admission, and then 36 s in the queue. The queue's target is at least
`kMaxSmallTransferSize`, and each connection keeps `kTurnBytes`. Each is 64 KiB, or 128 messages at the minimum charge, so the cut removes
none of them. `SmallMessagesOfASlowApplicationDelayAnotherSender` shows it on a clean path, and passes with messages of 30 kB. Untried: floors that count
messages. They would also limit an application that takes large batches.
