# A message without a key waited for a full member

**Found by** an independent tester (a model) of the reports.

**Symptom.** `try_send` returned `would_block`, and no `writable` followed, although another member had drained.

**Cause.** The member was chosen once, by its count of pending messages, and the call then waited for that one.

**Fix.** Whenever the chosen member has no room, the call takes the shortest queue among those that have. A waiting call
checks all at each wake-up, and a refused one gets `writable` from any. It keeps its turn at the first member meanwhile,
and overtakes no waiting call at another.

**Tests.** `FullGroupTest`.

**Cost.** One refusal can cause one `writable` for each member.

**Corrected** after an independent tester (a model) of this fix starved a large message: small ones took all room at the working member.
A waiting call now has a turn at every member (`WaitingMessageWithoutAKeyHasATurnAtEveryMember`).
