# Each new connection of an upgraded sender was reported as behind

- **Found by** an independent tester (a model) of operations.
- **Symptom.** A connection that never had a message got `outbox_behind` with another connection's tags.
- **Cause.** Migrated streams have no connection name, and every attach of the sender read them.
- **Fix.** The connection that lists a migrated stream indexes it. Once the latest has been listed, other connections ignore them
  all. An outbox that has attached before also ignores them for a connection without streams, whichever attaches first.
- **Test.** `KeptReceipts.MigratedStreamsBelongToTheConnectionThatListsThem`.
