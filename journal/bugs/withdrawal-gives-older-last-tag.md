# After a timed-out `send` and a kill, `last_stored_tag` named an older batch

**Found by** an independent tester (a model) of the core.

**Symptom.** Without `increasing_tags`, the tag was that of an earlier batch with a higher hash, so the gateway submitted the latest one again, unflagged.

**Cause.** The opening combined the withdrawal file's tag with the last surviving one by their maximum, in both modes. With increasing tags, it also missed a higher tag that a resubmission followed.

**Fix.** The file states the mode, and the opening applies the rule of a commit to each surviving tag.

**Test.** `OutboxOpeningTest.WithdrawalLeavesTheLatestOrTheHighestOfTheOtherTags`.
