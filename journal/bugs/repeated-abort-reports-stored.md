# A second abort of an unstored message answered that it was stored

**Found by** an independent tester (a model) of the clients.

**Symptom.** `pullwire_sender_abort_unstored_message` returned `PULLWIRE_TIMEOUT`, and then `PULLWIRE_OK` for the same message, which was never sent. A repeat while the disk still failed corrupted `pending_messages`.

**Cause.** The wait compared only `stored_sequence`, which a withdrawn message's cancellation advances too. By reading, a `send` that raced with `close` could return success for the same reason.

**Fix.** The ledger remembers its withdrawn sequences, and the wait checks them first.

**Cost.** 16 bytes for each run of withdrawn messages, until the sender closes.

**Test.** `StalledDiskTest.RepeatedAbortHasTheSameResult`.
