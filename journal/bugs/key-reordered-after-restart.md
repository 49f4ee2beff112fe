# A key's older message followed a newer one after a restart with other members

- **Found by** a developer (a model), by reading the code after an independent tester (a model) had reported one reordered key under random faults.
  That run's records and settings were not kept, and its seed, 888007, passed with every load script. So these two causes need not be that run's.
- **Symptom.** On real processes, a gateway with an outbox in memory was killed and opened with other members. A former member then handed over
  an older message of a key after the new member had handed over a newer one.
- **Causes.** [The start count](removed-member-reorders-key.md) had two gaps.
  1. Unnamed outboxes had one count per connection name, which a start without that member never raises.
  2. A message [waits for its sender once](start-restarts-other-programs.md), and each first attach of the group's own connections counted as a start.
     A message that had waited for one of those ignored the successor's.
- **Fix.** An instance counts once. A named outbox in memory waits after every start, since each is its successor's.
- **Tests.** `GroupRestartTest` and `StartCountTest`.
- **Undone.** A count over all connection names closed the first gap, but [slowed other programs](starts-slow-other-receiver.md). Order across restarts is promised only for a named outbox.
- **Cost.** Programs that share an outbox name in memory and start in every
  round trip can now hold up each other's ordered messages.
- **Remaining.** An unnamed outbox still waits once. Its sender answers after a sibling's start, and the next check shows another start. In one execution that is
  a sibling's again, and so is every later one, so waiting each time would never end (P8). In the other, the sender has died and it is the successor's.
  The receiver has the same rows and packets in both. `KnownAttachIssue.UnnamedOutboxIsReorderedAfterASiblingsStart`.
- **Also open,** and seen in 1 of 20 runs under random faults after the fix: a consumer's worker had a killed program's messages, and committed them 1.3 s after the successor's had
  committed at another member. The hand-overs were in order. A successor fences only the connections that it attaches under the same outbox name. Ending its predecessor's other ownerships is untried, and
  would end a running sibling's if the outbox is unnamed. `KnownAttachIssue.HeldMessageCommitsAfterItsSuccessors`.
