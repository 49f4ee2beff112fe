# An ordered message could commit after its successors

**Found by** three independent testers (models), of the ledger, of recorded histories and of suspected faults.

**Symptom.** A consumer refused message 4 for its size or a header, committed message 5, and was killed. The next receiver accepted message 4, and the ledger had 5 before 4.

**Cause.** The library's own verdict was only queued for a write of about six round trips, while a successor commits in one.

**Fix.** Every verdict without a hand-over goes through `ConnectionRecord::block_successors`, which holds back the later ordered messages until that write has ended. A first fix covered only refusals and an adopted
rejection at the delivery limit. An adopted refusal still had the fault, and so did a cancellation that a restored outbox had forgotten. A malformed payload needs no block, because no receiver accepts it.

**Cost.** The messages behind a withdrawal wait for one write. A backlog of 1,200,000 messages with scattered expiries delivered 422 in 35 s, and 423 before; another stall limits both.

**Test.** `RefusalOrderTest` and `CancellationOrderTest`. The order oracle used to skip every predecessor that was withdrawn or could be refused, and now skips only one with a stored verdict. It finds the first fault at seed 2.
