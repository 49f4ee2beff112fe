# The MTU stayed small for seconds after random loss

**Found by** an independent reviewer (a model), by comparing with `ded876b` under 5% of loss.

**Symptom.** After three episodes of loss the MTU fell back, and did not rise for a second after each such fall.

**Cause.** The ack that proves the base size left the timer of the base probes running.

**Fix.** That ack resumes the search at once.

**Test.** `MtuSearchTest.SearchResumesAsSoonAsTheBaseSizePasses`.
