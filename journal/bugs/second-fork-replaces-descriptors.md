# A second `fork` replaced the child's own descriptors

**Found by** an independent tester (a model) who followed up other testers' leads.

**Symptom.** A child closed all descriptors, opened 30 files and forked. In the grandchild, writes to 13 of them failed.

**Cause.** The child kept the parent's list of the library's descriptors.

**Fix.** The fork handler empties the list in the child, and an inherited owner closes nothing.

**Test.** `ForkTest.AChildMayReuseTheNumbersOfItsParentsDescriptors`.

**Cost.** The child keeps its placeholder descriptors until it closes them or calls `exec`.
