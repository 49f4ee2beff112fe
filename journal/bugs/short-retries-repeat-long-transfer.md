# A short series of retries repeated a long transfer

**Found by.** The simulator, with a lasting rate cap and quota (seed 500285).

**Symptom.** A message that took 12 s to transmit was evicted at each release, with a delay of a few milliseconds. Its
sender had no outcome for 60 s.

**Cause.** Any message that had failed for 250 ms could be evicted, whatever its transfer cost.

**Fix.** The series must also outlast the message's transfer time, up to 5 s.

**Tests.** `RetryTest.ShortSeriesOfRetriesDoesNotRepeatALongTransfer`.

**Cost.** Such a message keeps its memory for up to 5 s.
