# Verdicts that outlasted a restart of PostgreSQL lost their fingerprints

**Found by:** a developer (a model) of [the fingerprints](reverted-sender.md).

**Symptom:** The row of such a stream had verdicts without fingerprints, which could hide a memory revert. No false outcome was seen.

**Cause:** The verdicts that the receiver keeps across a clean restart of the database had only their tags.

**Fix:** They keep their fingerprints too.

**Test:** `VerdictsKeepTheirFingerprintsAcrossACleanRestart`.

**Cost:** No further store write.
