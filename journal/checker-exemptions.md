# What the checkers excuse

A review by a model listed the exemptions that had been added after failing runs. Each was removed or narrowed, or has its reason here.

| Checker | It excused | Now |
| --- | --- | --- |
| Simulator | An unflagged repeat after a sender's suspension | [Fixed](bugs/stopped-clock-hides-copy.md); no exemption |
| | No `receipts_lost` with two stores, for unlisted streams, or after a copy's delivery | Required in all three |
| | No `outbox_behind` for a named outbox after 8 starts | Required |
| | Omitted `settled_tags` after an outbox's first start | Only in a report that a start recovers, or beyond the 8 streams that an attach refreshes. That found [a bug](bugs/unnamed-outbox-reports.md). |
| | One report to the receiver for all rollbacks of a name | The last new report must reach it |
| | After any rollback of a name: a finished message pending again, a dropped reply, `unknown` for a transactional cancellation, any order of first hand-overs | The first two only for a message that a backup or clone has recovered; the third never; order only between different copies |
| | `not_delivered` with an effect after any two rollbacks | Only if that message was restored and its verdict lost |
| Audit | A repeat at the same epoch after a database crash | Only after a rollback |
| | `unknown` after 128 rejections; an unlisted lost range for any copied name | Only with receipts in memory; only after an eviction by 0.1.0 |
| Model | No `receipts_lost` and any order after a restore; no `outbox_behind` after a copy or a rollback; two outcomes after a rollback | Required; two outcomes also need a restore. The model now compares positions at each change of owner, as the code does. |
| | No `outbox_behind` after a second restore | Required for a named outbox |

These remain:

- An unnamed outbox need not hear of a diverged one, which it cannot tell from another program.
- A hand-over after `not_delivered` at a transactional receiver, and the lab's late record of a SQL consumer's hand-over, are
  [a paused receiver](limits-of-the-promises.md). The claim fences both, and both checkers still require one effect at most.
- A restore can bring back the effect of a message while its `not_delivered` is on the way to the application (seed 93100645: consumed, restored to an earlier backup,
  withdrawn, and restored to the later backup). The sender is then in the same state as without the second restore, in which that outcome is true. The oracle
  already accepted a second restore just after the outcome. In both cases it requires `receipts_lost` at both ends, which came 40 ms later in that seed.
- An outcome that a start recovers from its outbox is checked only when it is first heard. For a reverted sender, the oracle applied that only to a message's first outcome.
  In seed 520032749, both ends lost a `delivered`, a true `not_delivered` followed, and a further restore brought the effect back before a start repeated that outcome.
- A withdrawn message does not count against `send_buffer`, since its payload is freed.
- The model allows repeats after a rollback that keeps the incarnation. It still trusts drain records of a shared store, which the code does not.
- The audit does not measure an outbox's memory, and the simulator allows stalls of up to 60 s.

Two rules of the audit, `false_flag` and `missing_settled_tag`, failed 7 of 12 new seeds, and were loosened without a proof. They were restored, and then failed 8 of 12.
Each now excuses what [its proof](limits-of-the-promises.md#where-a-promise-yields-to-another) covers. Compared with the loosened rules, that no longer includes
a message whose outcome precedes the attach, what a directory outbox stores once a receiver with a directory runs ([fixed](bugs/restored-store-hides-a-copy.md)), or
missing tags after a start that stayed offline.

Seed 11003537 showed an error of the simulator's oracle: with two stores, it required `receipts_lost` by a message's first outcome, although a restored outbox had
heard `unknown`. It now goes by that outbox's own outcome. Three exemptions, for seeds 11008481, 13012460 and 13018723, were added and removed again, since no promise
states them. Those cases are [known issues](open-bugs.md).

An independent tester (a model) checked the two rules of the audit. `false_flag` still excused a flag after any reconnect, and now needs a change of aggregator.
`missing_settled_tag` excused a replacement whose recovered, unacknowledged report omitted its predecessor's tags, and no longer does.

An aggregator's records do not tell the connections of a group apart, so `false_flag` counts each drain of one as a change of owner for all of them. That is wider than the
proof: it also excuses a flag after a sibling connection's reconnect to its former owner. It excuses no repeat. `DRAINED_GROUP` in `test_checker.py` has the cases.
