# A held message of an ended program was retried after its successor's

**Found by.** An independent tester (a model) of the command.

**Symptom.** `send` timed out while the program held version 1 of a file. The next run delivered version 2, and the
retry of version 1 then replaced it.

**Cause.** A start dropped the queued messages of its possible predecessors, but did not end their generation, so a held
message that was released later stayed.

**Fix.** What the application releases of a predecessor's messages is dropped too.

**Tests.** `ReleaseOrderTest.HeldMessageOfAnEndedProgramIsNotRetriedAfterItsSuccessorStarts`.

**Cost.** None.
