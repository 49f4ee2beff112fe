# A dead sender with a long round trip kept its reservation

**Found by.** A developer (a model), with the simulator.

**Symptom.** With a round trip of 4 s, another sender waited over 6 s for the memory of a sender that had been killed.

**Cause.** A measurement of progress lasts up to 12.5 s on such a path, and silence was judged only at its end.

**Fix.** Silence ends the measurement.

**Tests.** `LongDelayTest.DeadSenderLosesItsMemoryOnceItIsSilent`.

**Cost.** None.
