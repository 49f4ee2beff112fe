# A tag probe missed what its connection had found

**Found by** the simulator's changes of the configuration, in seed 2000500000172.

**Symptom.** An unnamed outbox was lost, and the new one had a name. It first connected a former member directly, and a later start opened the group with lanes. The group did not flag a resubmission.

**Cause.** The direct connection had found the missing tags at its first attach, and had stored the highest one. A group takes that tag from an open connection. For a closed one it opens a tag probe, which starts without the attach state.
The probe's own comparison found nothing, because the connection had settled a higher tag under the name by then.

**Fix.** The group also takes the stored tag of the connection that it probes. It costs nothing.

**Test.** `ConnectionOwnerTest.GroupFlagsWhatAClosedDirectConnectionHasFoundMissing`, with a planted bug.
