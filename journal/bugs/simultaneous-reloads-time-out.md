# One of two simultaneous reloads timed out

**Found by:** An independent tester (a model) of the operator's tools.

**Symptom:** `pullwire reload` reported no answer, although the reload had been applied.

**Cause:** The kernel merged its SIGHUP with a pending one, and dropped the token that addresses the answer.

**Fix:** Requesters take turns, with a lock on the process's directory in /proc.

**Test:** `test_simultaneous_reloads_are_each_answered`.
