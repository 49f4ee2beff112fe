# Crashes of another gateway's message rejected valid messages

**Found by** an independent tester (a model) of the consumer, before a release had the fault.

**Symptom.** A consumer had `max_delivery_count = 3` and four workers. One gateway sent three fatal messages in turn, and two valid messages of another gateway were rejected. One fatal message and a restart of its gateway had the same effect.

**Cause.** [Suspects](fatal-message.md) took turns only among themselves. A fatal message that was not yet a suspect ran beside a valid suspect, and each crash counted for the valid one.

**Fix.** An attempt that can reach the limit is *exclusive*. The receiver stops its other hand-overs, waits until the application has no other message, and only then records that attempt.
Making every attempt exclusive would stall all gateways for the whole backlog of suspects.

**Cost.** Such an attempt takes one more commit, and delays the receiver's other messages until it ends, for at most 15 s. With `max_delivery_count`, each hand-over copies one shared pointer.

**What remains.** After 5 s the attempt begins although the application still holds other messages, and after 10 s more the others resume. A crash for any other reason during the attempt still counts.

**Test.** `LastAttemptTest.ApplicationHasNoOtherMessageDuringIt`.
