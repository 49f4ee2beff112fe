# A consumer reported `not_delivered` for a message that a plain receiver had taken

**Problem.** In a group that mixed consumers with receivers that call `consume`, a message was taken, its receipt was not yet stored, and the connection moved to a consumer.
A cancellation then ended as `not_delivered`. Release 0.2.0 did the same in 3 of 4 runs. `ReceiverOptions::transactional` excluded that mix, but a consumer sets the option by itself,
and every change from `consume` to a consumer passes through it.

**Fix.** An attach without transactions marks the rows of the streams that have unconfirmed messages. While a marked stream has such a message, a transactional owner judges
cancellations and refusals as a plain one does.

**Rejected.** A mark on the connection's row would last for ever. That of a stream ends with the messages of one start of its sender.

**Limit.** Release 0.2.0 stored no mark, and a new or restored store lacks it. [A later fix](missing-receipt-in-another-store.md) covers both.

**Test.** `MixedReceiversTest`. The random worlds of the simulator have receivers of one kind only.
