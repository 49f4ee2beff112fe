# Each attempt to return to the primary restarted a large message

**Found by.** An independent tester (a model) who followed up leads.

**Symptom.** At a standby whose application held a message, a transfer that took longer than the backoff of 64 s never
finished.

**Cause.** The drain request discarded partial messages, although the sender gives it up after 1 s.

**Fix.** They stay. One that becomes complete during the request waits in reassembly until the request is withdrawn.

**Tests.** `AbortedReturnTest`.

**Cost.** None.
