# The command's audit sometimes drew no full disk

**Found by.** A developer (a model), in a run of the whole suite on a busy machine.

**Symptom.** `test_directory_and_program_under_random_faults` failed its check that each kind of fault had occurred. The product had no fault.

**Cause.** The faults shared their generator with the nodes, whose number of draws depends on the timing. So the seed did not fix the faults,
and about one run in 200 lacked a required kind.

**Fix.** The faults have a generator of their own. The seeds, the number of steps, the rate of faults and the checks are unchanged.

**Test.** The same one, which now gets the same faults in every run.
