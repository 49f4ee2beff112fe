# A restart after `last_stored_tag` skipped a batch that had not been accepted yet

**Found by** an independent tester (a model) of lanes and priority. Both forms had been written down as limits.

**Symptom.** The outbox was full, so the `send` of batch 65 waited. Another thread sent batch 66 with high priority. After a kill, the gateway continued after tag 66, and batch 65 was never applied.
Without any priority, two goroutines could do the same if the one with the higher tag reached `Send` first.

**Cause.** Writes kept the order of acceptance, but nothing made acceptance follow the order of the tags.

**Fix.** `TagOrder` has three rules for a directory outbox with increasing tags.

1. A call with a new tag waits while one with a lower new tag is waiting. Go, Java and asyncio wait by repeating `try_send`, so they reserve their tag for that time.
2. A lower tag that was never offered is refused. Tags that this start has seen on any connection, and those up to the highest recovered one, remain valid as resubmissions.
   After `outbox_behind` or `storage_damaged` the outbox does not know which tags were used, and refuses none.
3. A call that has returned `would_block` or `timeout` cannot block others, because the application may have dropped its message. If a high message passes such a tag, the urgent lane records it,
   and `last_stored_tag` stays below it until a normal message has reached it.

| Option | Why not |
| --- | --- |
| A last tag for each class | It was built first. A program written for 0.3.0 then repeats its latest high batches at every restart, and a waiting send on another lane is still skipped. |
| Let every higher tag pass, and hold the last tag down | Each kill in that state repeats batches. Rule 3 does this only where blocking is impossible. |
| Refuse every tag that does not increase | It forbids the documented resubmissions. |
| Hold the last tag below each gap | Row ids have gaps that never close, so a restart would repeat everything after the first one. |

**What remains.** If the process dies before the lower tag reaches `send`, the outbox has the same bytes as for a series that omits this tag. No outbox can tell the two apart.
Rule 2 makes such a program fail as soon as the race occurs without a crash. The same holds for a program that sends later normal messages while it keeps a refused one.

**Cost.** A high message with a new tag waits behind a lower `send` that waits for room. A program whose threads send tags in any order must now take a lock or turn `increasing_tags` off.
Each message takes an uncontended mutex up to five times. The record of rule 3 is new, and release 0.3.0 refuses a journal that has it.

**Tests.** `TagOrderTest` in C++ and Java, `test_tag_order.py` and `TestHigherTagWaitsForASendWithALowerOne`.
