# An idle connection of the same name made every outage restart a message

**Found by.** An independent tester (a model) of the network layer.

**Symptom.** 2 MB over 2 Mbit/s, with the link cut for 2 s after every 5 s, never arrived while a second program of the
certificate was connected.

**Cause.** The budget does not see a connection that waits for its name's limits, so any second connection was taken for
a waiter.

**Fix.** The name keeps a list of its waiting connections, and a stalled reservation is revoked only for an actual
waiter.

**Tests.** `SiblingTest.OutagesBesideAnIdleProgramDoNotRestartAMessage`.

**Cost.** None.
