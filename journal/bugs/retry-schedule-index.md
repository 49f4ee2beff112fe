# Removing one connection's delayed messages visited those of all connections

`RetryQueue` indexes delayed and due messages by their source, so a removal visits only that source's messages.

**Symptom.** `close` of an overloaded consumer with 600 connections took minutes, with its I/O thread in
`RetrySchedule::take_delayed` ([the measurement](../measurements/where-the-time-goes.md)).

**Options.** Skipping a source whose `delayed_count` is 0 does not help when every source has delayed messages, so it was not built.
The index costs a second tree node for each released message, and nothing for other messages. An eviction still visits all of them, once per interval.

**Test.** `RetryQueueTest.SelectionFromOneSourceVisitsNoOtherMessage` counts the visits. The overloaded consumer was not run again.
`DeliveryQueue::take_selected` still scans the messages that are ready, of all connections.
