# Six audit runs shared one timeout

**Found by** an independent reviewer (a model) of the test suite.

**Symptom.** Under TSan at a load average of 100 on 32 cores, `audit.test_faults` reached its limit of 300 s in the
fifth of six cases. At a load of 30 it took 142 s.

**Cause.** The six independent runs were one CTest test, so they ran in turn within the limit of one.

**Fix.** Each case is a test of its own, with unchanged steps, seeds and checks. They run in parallel, and a hang names
its case.

**Test.** The `audit.*` tests themselves.
