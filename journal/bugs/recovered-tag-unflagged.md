# A group did not flag the resubmission of a recovered message

**Found by** independent testers (models) of lanes and priority, and of the recorded histories.

**Symptom.** A gateway restarted with pending batches, delivered them, and submitted their tags again on another lane or with the other priority. Up to 20 of 20 repeats were unflagged.

**Cause.** The group's tag ceiling came only from the first attach replies, and the store had not seen the pending tags by then. The store itself compares a tag only with those of its own connection.

**Fix.** The group owns one ceiling, which starts at the highest tag that the outbox has for it. A review had also predicted that a new urgent lane without a reply stops the sharing of a later ceiling; it no longer does.
The cost is a flag on recovered messages, which a shared store gave them anyway.

**Test.** `ConnectionOwnerTest.TagOfARecoveredMessageIsFlaggedOnAnotherConnection`, and the configuration seeds of the simulator.
