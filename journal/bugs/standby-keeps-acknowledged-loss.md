# A standby held a connection for a loss that the primary had acknowledged

- **Found by** independent testers (models) of the receiver and of operations.
- **Symptom.** After a later failover the standby delivered nothing.
- **Cause.** A receiver loaded the open reports at its start, and never removed one that the store no longer had.
- **Fix.** Each attach replaces the connection's reports. With a shared store, a receiver that has reports reads them every
  second.
- **Test.** `LostRecordTest.StandbyDropsALossThatThePrimaryHasAcknowledged`.
