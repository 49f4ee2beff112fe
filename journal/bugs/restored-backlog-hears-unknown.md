# A large restored backlog heard `unknown`

- **Found by** an independent tester (a model) of recorded histories.
- **Symptom.** Of 160,000 recovered messages, half of them rejected, 17,814 ended as `unknown`.
- **Cause.** An attach read 131,072 runs of verdict pages, and reported the rest as `forgotten`.
- **Fix.** It reads 8,192, and neither reports nor hands over the rest. Once the sender has those, the receiver detaches it, and the next attach continues.
- **Test.** `ResubmissionTest.RestoredBacklogGetsItsOutcomesOverSeveralAttaches`.
- **Cost.** One `disconnected` event for each further attach.
