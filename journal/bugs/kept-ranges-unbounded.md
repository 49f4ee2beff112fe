# The kept ranges of a connection window had no bound

**Found by.** The `frames` fuzzer, in a CI run.

**Symptom.** A frame parsed, but was malformed once it was written again. Only a faulty receiver writes such a frame.

**Cause.** The parser bounded each gap and length at 2^60, and not their sum. Sixteen of them overflow a sequence, and empty
ranges joined their gaps into one above the bound.

**Fix.** Each range ends at 2^61 at most, as the frame's other sequences do. The other lists of ranges (acknowledgements, attaches,
fingerprints) already bounded their sums.

**Tests.** `KeptRangesBeyondTheLargestSequenceAreMalformed`, and the fuzzer's input in `fuzz/regressions/frames`.
