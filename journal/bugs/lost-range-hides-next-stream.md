# A report of lost receipts hid the verdicts of a restored outbox's next stream

**Found by** a comparison with earlier work that had this bound.

**Symptom.** None was seen on real processes. An outbox marked delivered messages as unknown in its summary of verdicts, so a later attach could not report a store that disagreed about them.

**Cause.** A reply repeats a lost range until it is acknowledged. Another copy of the outbox may have continued that stream, and this copy uses the same sequences in its next stream.

**Fix.** The range ends where the request's stream does.

**Cost.** None.

**Test.** `LostRangeTest`.
