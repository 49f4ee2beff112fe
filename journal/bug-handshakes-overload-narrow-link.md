# Handshakes kept a narrow link overloaded

**Found by** a developer (a model), in work that was never released. Its test fails on `6d4566f` too.

**Symptom.** In random simulated networks, half of the collapses began while many senders connected.

**Cause.** A handshake whose fragments were dropped sent them again every 300 ms, on every route.

**Fix.** Once the receiver has answered, lost fragments double the timeout, up to 5 s, and the other UDP routes take
turns at a whole fragment.

**Test.** `Carriage.BacksOffWhileAnOverloadedLinkDropsItsFragments`.

**Cost.** After losses, a receiver that dies during a handshake is given up 10 s later.

**Corrected** after an independent tester (a model) of this fix found that a wait for `authorize` counted as a loss,
which delayed a failover from 2 to 12 s, and that a working route could wait 20 s for its turn. The timeouts and the
limit on silence are now as before, so that cost is gone. Only the fragments back off, on all routes together, and the
timeouts in between send headers. The tests are `Carriage.WaitForTheReplyDoesNotDelayTheDetectionOfSilence` and
`LostFragmentsAreRepeatedOnEveryRoute`.
