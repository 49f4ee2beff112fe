# A wiped outbox that got a name booked its batches again, unflagged and unreported

**Found by** an independent tester (a model) of the recorded histories.

**Symptom.** An unnamed outbox was wiped, and the gateway then started with an outbox name, or had been given one while its aggregator was down. There was no `outbox_behind`, and 33 to 39 of 50 repeats were unflagged.

**Cause.** Index and tag rows are keyed by the outbox name. The store found the unnamed past only through the streams that the outbox listed, and an empty one lists none.

**Fix.** Until a named directory outbox has had a reply for a connection, and unless the name has receipts there, the attach also reads the rows of the unnamed outboxes. It copies their tags to the name,
closes their open stream, and lists their group's connections.

The store cannot tell this from the first start of a second program. The report therefore has no `settled_tags`, and an `error` that says so: with the other program's tags, an application would skip its own batches.
Flags alone were not enough, because a wipe must be reported. Outboxes in memory are left out, since each of their starts is a first one.

**Cost.** The first attach of a connection under a name reads the unnamed rows in one more statement. A second, named program beside an unnamed one gets one report, and flags up to the other's highest tag.

**Test.** `ConnectionOwnerTest.WipedOutboxThatGetsANameIsBehind`, and the configuration seeds of the simulator.
