# One message hung workers at four members

**Found by:** An independent reviewer (a model).

**Symptom:** After two restarts of the database, one message whose `apply` hangs had reached four of five members.

**Cause:** The record of its two members held indexes of candidates, and was erased at each new ranking and each reconnect.

**Fix:** The record has the names of the two members and the end of the messages that were under way. It lasts until they all have outcomes.

**Cost:** The other messages of that takeover stay at those two members too. A failover from a silent member can still reach a third.

**Tests:** `MovePolicyTest.MessagesOfATakeoverStayAtItsTwoReceivers` and `MemberChoiceTest.MessageThatHangsEveryApplicationStaysAtTwoMembersThroughReconnects`.
