# A moved outbox lost its backlog in a power loss, although it was open

**Found by** an independent tester (a model) of the core.

**Symptom.** An outbox was moved to a new disk and opened, and the power failed within 30 s. 336 of 501 batches never arrived.

**Cause.** The opening synced the journal, but not the segments, which `mv` had left in the page cache. The page file of a receipt directory had the same fault.

**Fix.** The opening syncs each segment, and the page file.

**Cost.** One `fdatasync` for each 8 MiB of backlog, at the opening only.

**Tests.** `UnsyncedCopySurvivesAPowerLossOnceItIsOpen`, in `OutboxOpeningTest` and `ReceiptDirectory`.
