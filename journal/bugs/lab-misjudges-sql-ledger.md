# The lab's checker missed wrong SQL ledgers, and reported false losses

**Found by** editing the SQLite ledger of separately started programs, and then running `pullwire-lab check`.

**Symptom.** The check passed with 7 rows deleted between two runs of the aggregator, with rows for 6 rejected messages, and with a row of
no offered message. With a whole ledger and an aggregator that was killed, it reported all 47 deliveries as lost.

**Cause.** An aggregator wrote the count of each row that it found into the message's own record. Nothing cleared an earlier count,
a row without a record was dropped, and a count of 0 meant both "no row" and "not read". No rule compared `rejected` with the count.

**Fix.** Each read of a ledger is a file of its own, with the time of the read, and the checker uses only the latest one. A missing row is a loss if
that read followed the delivery, and otherwise the run is invalid. Clearing the counts before each read was considered and not tried: members of a group
exit concurrently and on different machines, so the checker could still not tell which count is the latest.

**Tests.** `SqlCheckerTest`, which replaces `CheckerTest.CountsTheRowsOfOneTableOnce` and the real-socket half of `FindsADeliveredMessageThatTheTableLacks`.

## Two other false failures of the lab

- A `stop_aggregator` event that followed a restart within milliseconds ended the process before it had blocked SIGTERM, which aborted 35 of 91 runs
  with random events. The signal is now blocked across `exec`. The test is `LabTest.StopsAnAggregatorThatIsStillStarting`.
- With `load.replies`, the headers took a message of the largest size above `max_message_size`, and the gateway exited. The limit now includes them.
  The test is `ProgramsTest.RepliesToMessagesOfTheLargestSize`.
