# A negative delay in C stopped a connection for 100 years

**Found by** an independent tester (a model) of the clients.

**Symptom.** After `pullwire_message_release_after` with a due time that had just passed, neither the message nor its successors came again.

**Cause.** The function read the delay as a timeout, for which a negative value means none.

**Fix.** A negative delay counts as 0, as in C++, Go and Java.

**Test.** `CApi.NegativeReleaseDelayCountsAsZero`.

**Cost.** None.
