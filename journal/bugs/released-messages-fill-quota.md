# A failing message filled its name's quota for good

**Found by.** An independent tester (a model) of the receiver.

**Symptom.** With a quota of 8 MiB and 10 MB behind a message that was always released, another program of the name
delivered nothing.

**Cause.** Delayed messages were evicted only when they held too much of the whole budget.

**Fix.** They are also evicted while another connection of the name waits under a quota. Unordered ones are evicted for
their own connection too. Ordered ones are not, since the sender would then transmit its whole backlog at every retry.

**Tests.** The two failing-message cases of `SiblingTest`.

**Cost.** The evicted messages are transmitted again.

**Extended.** That left an unordered message of the same connection waiting for good. A connection's status now says that
one waits, and only then are its ordered messages evicted for it. Test:
`SiblingTest.FailingOrderedMessageDoesNotKeepAnUnorderedOneOutOfTheQuota`.
