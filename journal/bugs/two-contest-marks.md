# An unnamed backup that was restored under a name never attached

**Found by** the simulator, in the first seeds that [change the configuration](../connection-owners.md#the-simulator).

**Symptom.** Every attach of one connection was refused as `superseded`, although no other copy was running.

**Cause.** The store had a row of that connection under the name and one without it, and both owners were dead. The attach waited out the contest mark of the first row, and then got the mark of the second.
The receiver takes a changed mark for the owner's refutation, and the next attach began with the first row again.

**Fix.** `contest_owners` marks all rows at once, and returns one mark that changes if any of them does. Such an attach now waits 1.25 s once.

**Test.** The configuration seeds, which catch the planted bug `each_row_has_its_own_contest`.
