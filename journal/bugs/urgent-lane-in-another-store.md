# The first high message went to a store that its connection had refused

**Found by** an independent tester (a model) of lanes and priority.

**Symptom.** A connection stayed at its standby, because its primary had returned with an empty database. Its first high batch was `delivered` into that database without a report, and the standby then refused the lane.

**Cause.** The urgent lane chose its store as any connection does, and a primary may always bring a new one.

**Fix.** The lane requires the store id of its base connection everywhere, and detaches when that changes. Only the base connection follows a new store, and reports a mismatch.
Requiring the id only at the lane's first attach would have let the two separate at the next failover. The lane of a connection that has never attached now waits for that attach.

**Test.** `ConnectionOwnerTest.FirstUrgentMessageTakesTheStoreOfItsConnection`. The simulator checks in every iteration that both classes have one store.
