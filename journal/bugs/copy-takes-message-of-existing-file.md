# A file took the pending message of another that still existed

**Found by:** An independent tester (a model) of [the fix for copied gateways](copied-gateway-imports-twice.md).

**Symptom:** A new input had the name, content and time of a pending one in another directory. Both were deleted, and the receiver saw one id.

**Cause:** Inputs were matched in their order, so the new one's match by content preceded the other's by tag.

**Fix:** All inputs are matched by tag first.

**Test:** `test_file_with_the_same_name_content_and_time_takes_no_message_of_another`.
