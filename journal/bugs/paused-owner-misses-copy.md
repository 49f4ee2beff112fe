# A paused receiver handed over, unflagged, what a copy had delivered

- **Found by** an independent tester (a model) of the attach fixes.
- **Symptom.** A receiver was paused for 3 s. Meanwhile a copy of the outbox delivered a message at the standby, and the SQLite store was restored in place.
  The receiver then handed the same message over without the flag. The manual listed this as unavoidable.
- **Cause.** Only an idle, retained ownership noticed a gap between its checks, and not one that a suspension of the host had made.
- **Fix.** The receiver cannot tell this from a harmless pause, so it flags in both. A copy needs a contest mark in the store for 1.25 s. After a longer gap
  between two checks without a mark, every message of a durable outbox is flagged until its sender's oldest pending message is younger than the gap's end
  (`CheckGapTracker`). The ownership and the session continue, so nothing is repeated. The status already had that age, so earlier senders are covered too.
  Ending the ownership instead would repeat held messages, and stop all delivery on a store that is always that slow.
- **Test.** `CheckGapTest`.
- **Cost.** With a SQL store and a directory outbox, a pause of the receiver or its store of over a second flags the backlog.
  A store that takes over 0.6 s for every check flags all of them.
- **Incomplete at first,** as an independent tester (a model) of this fix showed: a withdrawal of such a message ended as `not_delivered`. It now ends as `unknown`,
  unless the receiver is transactional. `CheckGapExpiryTest`.
- **A regression,** found by the same tester: a past gap flagged the new messages of a restored outbox, which reuse sequences. `CheckGapTest.PastGapFlagsNoNewMessageOfARestoredOutbox`.
- **Flags beyond the proof** have [their own entry](flags-outlast-check-gap.md).
