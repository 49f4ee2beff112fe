# A removed member handed a key's older messages over after a newer one

**Found by.** An independent tester (a model) of the receiver.

**Symptom.** A gateway with a named outbox in memory was opened again without a member that had a queue. The hand-overs
of one key were 1 to 5, 41, 6 to 40.

**Cause.** Such an outbox does not know its former members, so nothing attached to the removed member's connection, and
nothing dropped its queue.

**Fix.** A shared store now counts the starts of a named outbox too, over all its connections. The ownership check
before a hand-over reads that count, and after a start the queue is dropped unless its sender still answers.

**Tests.** `GroupRestartTest`.

**Cost.** One row per named outbox in memory, and one more row read per connection in each ownership check; the time was
not measured. Earlier releases ignore the row.

**Two gaps** have [their own entry](key-reordered-after-restart.md).
