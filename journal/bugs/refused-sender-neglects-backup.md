# A gateway that had been refused for long hardly probed its only uplink

**Found by** the simulator, in seed 1100075776.

**Symptom.** A message had no outcome 60 s after the last fault, although the gateway's backup uplink worked. Its other uplinks were cut, and the receiver had refused it for a quarter of an hour.

**Cause.** Only a session told the sender that it depended on its backup, and a refused sender has none. The backup therefore counted as unused, and got one probe in a sixteenth of the failure's length. One lost probe cost over a minute.

**Fix.** A refusal that arrives over a backup shows that the backup is in use. A backup gets a handshake only after the other uplinks have failed to answer it.

**Tests.** `ShortRefusalTest.BackupThatHasCarriedTheRefusalsCountsAsInUse`, and the seed.

**Cost.** Such a gateway's refused handshakes count toward the budget of its whole idle traffic, and no longer toward the smaller one of a backup.
