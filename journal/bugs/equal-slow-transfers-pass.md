# A slow transfer waited for a second round of equal ones

**Found by** `SlowTransfersYieldASmallBudgetToAFastSender`, when a change of the wire format shifted its timing. Over 40 round-trip
times from 20 to 22 ms, its scenario failed the 60 s progress check 7 times at `639a5f2`, and 4 times with wire version 5.

**Symptom.** Three senders need 16.5 s for each message, and the budget takes one such message at a time. One of them had no outcome
for 66 s, where a round robin gives 50 s.

**Cause.** The admission queue lets the longest waiting transfer go first, so that slow and fast transfers overlap. The estimates of the three
equal transfers differed only by noise, so one passed another. That gained nothing, since they could not overlap.

**Fix.** A slow request does not pass another slow request if the slow pool takes only one of the two at a time. Requiring a transfer to be twice as long
was considered and not tried: the reported rates of these equal senders differed by a factor of three.

**Test.** `SmallBudgetTest.SlowTransfersYieldASmallBudgetToAFastSender` now runs at all 40 round-trip times. 4 fail without the fix, and none with it.

**Cost.** None in a budget that holds two of the transfers and a largest message.
