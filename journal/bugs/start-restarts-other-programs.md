# Each start of a program restarted the transfers of its certificate's other programs

**Found by.** An independent tester (a model) of the receiver.

**Symptom.** A message that took 4 s never arrived while a second program with an outbox in memory started every 2 s.

**Cause.** A start may replace a dead program, whose messages must not follow the new ones. It therefore discarded the
partial and queued messages of all candidates, running ones too. The start count of a shared store did the same at the
next ownership check.

**Fix.** A start only blocks the other connection's ordered hand-overs and asks its sender for a status. One that was
sent after the start ends the block. If the sender is detached, or silent for 1 s and four round trips, its queued
messages are dropped. A message waits for the start count once per hand-over, so that frequent starts cannot keep it
back.

**Tests.** `SiblingStartTest`, with a private and a shared store.

**Cost.** A start delays the other programs' ordered messages by one or two round trips. With three programs at several
receivers, one batch that has already waited can follow a successor's messages.

**A stall after it,** suspected by an independent tester (a model) of the recorded histories: a sender whose clock had stopped could not show that it had run since a
sibling's start, so its ordered messages waited for as long as the clock had stopped. A sender that is heard from but gives no such proof within a second is now detached,
and its new attach is the proof. `SiblingStartTest.StartDoesNotBlockAProgramWhoseClockHasStopped`.
