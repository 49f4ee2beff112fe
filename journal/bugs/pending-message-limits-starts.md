# One pending message refuses all sends after 1,024 later starts

**Found by:** an independent tester (a model) of the outbox.

**Symptom:** `limit_exceeded` with one pending message.

**Cause:** An attach must list contiguous streams, so the finished ones behind a pending message are never forgotten.

**Attempt, undone:** At the limit, opening forgot those streams, and the attach left gaps. Another tester (a model) showed two worse
bugs: `receipts_lost` omitted the messages of the forgotten streams, and a receiver of 6d4566f refused a request with gaps, so the
pending message never drained.

**Fix:** The outbox keeps the streams, and an attach omits only as many as it must, those that finished first. It does so only if the
latest receiver has said that it accepts gaps. A loss in the next finished stream after a gap also reports the range with an id of zeros.

**Test:** `ManyStartsTest.PendingMessageLimitsNoLaterStart` and `Transaction.ALossAfterOmittedStreamsCoversThem`.

**Cost:** An outbox past the limit cannot go back to a receiver of 6d4566f until its pending message has an outcome. One that has
never attached to a newer receiver keeps the old limit.

**Two regressions,** found by an independent tester (a model) of the attach fixes. Once the pending message had finished, a full list dropped its stream first, so the loss of
its receipt went unreported; the list now drops those that finished first. And an omitted stream that was listed again had marks whose ids the outbox had dropped, which raised a
false `receipts_lost`; it now keeps all ids after a full list. Tests: `ListedStreamsTest`.
