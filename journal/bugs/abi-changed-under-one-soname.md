# A program linked to the previous build crashed with the new library

**Found by** an independent tester (a model) of the clients.

**Symptom.** An unchanged `durable_gateway` got SIGSEGV after the package was upgraded. The soname was the same.

**Cause.** Three fixes had added a field to `Event` and to `ConnectionStatistics`, and a virtual method to
`ReceiptTransaction`.

**Fix.** All three are as they were. The event's text marks a continued failure, `Connection::get_receipt_store_id` replaces
the field, and the lineage is an internal second base class. A new soname would have stopped every linked program instead.

**Test.** `AbiTest.PublicTypesKeepTheirSizes` has the sizes of `6d4566f`. It does not cover virtual methods.
