# Which failed statements reject a message

A failed statement counts toward `max_delivery_count` only if a message's values can cause its error, and the database accepts other messages or refuses no other.

This extends [bugs/consumer-blames-wrong-party.md](bugs/consumer-blames-wrong-party.md), whose list of error codes was the only test.

**Problem.** With `max_delivery_count = 5`, a fault of 5 s rejected 34 to 40 of 50 valid messages: once at the multixact limit (54000), and once when a
sequence overflowed an INTEGER column (22003). A missing row of a reference table, a new NOT NULL column and a sequence that lags after logical
replication have the codes of bad values too. In the other direction, a row that a security policy refused (42501) was never rejected.

## The rule

1. **The error.** Only a *refusal* can count: an error that values can cause. A limit of the server is none, unless it concerns the size of a value. Nor is an
   overflow or a repeated key that a value of a sequence explains; after the rollback, the worker asks the session what it drew.
2. **The other messages.** A refusal counts if the database has accepted a message since this one's previous refusal, or if no other message is being refused.
   The worker waits up to 50 ms for such results. If the failing message blocks all others, it applies some of those in transactions that it rolls back.

The first part covers faults that hit only some messages, or the only one. The second covers those that no code reveals. An error that `apply` itself
returns is the application's decision, and counts as before. A commit costs no further round trip, and without `max_delivery_count` there are no trials and no wait.

## Options

These were compared on the cases below by reasoning; only the last was built.

| Rule | Lone bad message | Bad message before valid ordered ones | Every message refused | Server limit for some messages |
| --- | --- | --- | --- | --- |
| More error codes | rejected | rejected | **rejected** | retried |
| Count only after another commit | **stalls** | **stalls** | retried | **rejected** |
| The same, with trials | **stalls** | rejected | retried | **rejected** |
| Codes, comparison and trials | rejected | rejected | retried | retried |

- **Repeating the statement with NULL or with an earlier message's values** runs statements that the application never issued, and meets NOT NULL and unique constraints.
- **Requiring that the same statement has succeeded** never rejects on a path that only bad messages take.
- **Comparing the errors' texts** takes a trigger that quotes the row for many different errors.
- **Counting every refusal after one success** rejects valid messages when a fault returns. Each success allows one count for each message.
- **A time limit for the comparison** rejects valid messages in a longer fault.

## Light traffic

Runs with two members, four gateways and `max_delivery_count = 5` showed three gaps in that rule.

| Case | Before | Change | After |
| --- | --- | --- | --- |
| A fault of 3 s that refuses everything, with a message each 0.6 s | All 5 rejected, each as a lone one | After a rejection without proof, the same error does not count for 1 s, then 2 s, 4 s and so on, until a success. | 1 rejected at each member |
| The same | 1 rejected at each member | Before a rejection without proof, the worker waits up to 1 s for another message's result. | 0 or 1 rejected in all. A member whose next message is over about 1.4 s away still rejects one. |
| Two bad messages, then 20 valid ones | No outcome: each needed five separate successes | A success between two refusals proves a message bad, and it no longer keeps others from counting. | Both rejected |
| An amount that overflows INTEGER, after a BIGINT key above 2^31 was drawn | No outcome, and 99 messages blocked | A sequence that fills only BIGINT columns is only a possible cause. Such a refusal counts once the message is proved bad. | Rejected |
| A repeated explicit key in an identity column, after a value was drawn, with a role that may not read the sequences | No outcome, and 99 messages blocked | A sequence gives each attempt another value. So if two attempts of a message in one session repeat the same key, no sequence is at fault. | Rejected |

A proved message still does not count while an unproved one is refused, so a fault that returns is noticed from the messages that arrive during it.

- **Suspecting the database after any error** delayed the sixth of six different bad messages by 31 s, and failed `OnlyAnErrorThatAValueCausesCountsTowardTheDeliveryLimit`.
  Errors are therefore compared by their first line without digits. A text that quotes other values of the row defeats this protection, and no other.
- **Suspecting it until the next success** would stop a sender for good that waits for each outcome and has two bad messages in a row.
- **Dropping the rule for a lone message** would reject no valid message in a total fault, but never a lone bad one either.

## Limits

- If a constraint or a trigger refuses the only message that a consumer has, or refuses some and accepts others, a wrong constraint and a bad message give the
  same observations. The message is rejected, as documented. Members do not share their observations.
- If a consumer has only bad messages, two or more, they look like a constraint that refuses all. They are retried until it gets a valid one.
- If the role may read neither the sequences nor the key's columns, a repeated key in a column that has a sequence is blamed on any sequence that the transaction has used.
  That message is never rejected. Letting the success of other messages decide would reject valid ones when a lagging sequence repeats only some keys.
- `UndecryptableValueIsNeverRejected` stays open: a key may be missing for only some messages, so the success of others proves nothing.

**Tests.** `ConsumerRefusal.*` for both databases, and `PostgresRefusal.*`. The simulator has no consumer; its receiver counts releases as before.
