# A reply never committed after `apply` had changed `search_path`

**Found by** an independent tester (a model) of the other testers' leads.

**Symptom.** "function pullwire_read_rows does not exist", at every retry.

**Cause.** Replies are stored after `apply`, with its settings.

**Fix.** The session's default role and `search_path` hold while the replies are stored. Those of `apply` return before
the commit, for deferred triggers.

**Tests.** `ConsumerProgress.AReplyCommitsAfterApplyHasChangedItsRoleAndSearchPath`.

**Cost and limits.** Two more statements in a batch with replies.

**A regression,** found by an independent tester (a model) of the clients: the defaults lack a `search_path` that a pooler sets for the
session. The values at the start of the transaction now apply. Test: `AReplyCommitsWithASearchPathThatWasSetForTheSession`.

**A second one,** suspected by a developer (a model): `RESET ALL` in `apply` emptied the saved values, so that the reply failed, and with
`max_delivery_count` its message was rejected. The session's defaults then apply. Test: `AReplyCommitsAfterApplyHasResetAllSettings`.
