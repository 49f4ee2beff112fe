# A released message overtook an earlier one that was being pulled again

**Found by.** Independent testers (models) of the stores and of the receiver; earlier, a ledger run on several machines.

**Symptom.** The consumer committed 2, 3, 4, 5, 6, 1 after `disconnect_sender`, and the ledger examples did likewise
after a return to the primary that timed out.

**Cause.** A released message that is dropped, after an eviction or because its generation has ended, stopped blocking.
Reassembly holds new messages back until it has arrived again, but a later message that the application still held, or
that waited for a lookup, was in neither place. Its release made it ready at once.

**Fix.** After a drop, each release goes through the shard, which drops an ordered message too while an earlier one is
missing. Starting a generation at every drop was not built: each such drop starts another, so steady releases would
never stop pulling. Keeping the dropped message as a blocker was not built either: the messages behind it can hold the
memory that it needs.

**Tests.** The first three cases of `ReleaseOrderTest`. The simulator's oracle now checks the order of repeated
hand-overs too. With that, and without its exemption for the delivery limit, 27 of 400 seeds failed before the fixes.

**Cost.** The later messages are transmitted again.
