# The manual's recipes lost or repeated money

- **Found by** an independent tester (a model) who built a pilot ledger from the packages and the manual.
- **Symptom.** The library lost nothing, but a careful reader did:
  1. After a lost disk, new batches got old numbers, and the sample's unique key skipped them. They were `delivered` and never booked.
  2. A debit that was rejected for its funds was resubmitted after a lost outbox, and booked.
  3. `schema`, documented to run "once", multiplied the balances at each start.
  4. After a restore, "reconcile `ranges`" gave no way to find or resend a batch, and 539 resent batches were out of their key's order.
  5. `group_gateway` sent all 1,000 batches again after a lost outbox.
  6. `through_tag` was 5 after the tags 1 to 20 and a resubmission of 5, so a gateway that continued after it reused 6 to 20.
  7. No page mentioned the order of locks in `apply`.
  8. Some commands issued certificates without a role.
- **Cause.** The recipes took the library's state for the application's: the outbox for the gateway's records, a tag for a unique id, and a rejection for a recorded decision. No test ran them through a restore.
- **Fix.** `docs/ledger.md` states six rules, and a payment example follows them. The gateway keeps its rows, and each has a random id. The ledger records refusals too, and answers with a reply.
  Both procedures then reduce to "start without an outbox, and send what the ledger lacks":
  - Discarding the outbox gives each key's order, since no pending message is left to pass a resent one. It also discards the outcomes that the gateway has not recorded.
  - A resent payment carries its original decision. Otherwise a debit could be refused because another gateway has not yet resent its credit.
  - The two numbered gateways share one loop, which skips a batch by the report of its own lane.
- **Options that were not taken.**
  - *Making `through_tag` the highest tag.* A stream that has the tag 100 and then resubmits 1 to 99 would report 100 while most of them are pending, and a gateway would skip them.
    The latest tag errs toward a flagged repeat. No tag of the receiver can number new batches anyway, since the lost outbox may have higher ones in transit.
  - *Running `schema` once per database.* Programs rely on its repetition, for example for `CREATE OR REPLACE`.
  - *Resending from a second outbox while the lanes wait.* It misses an outcome that the first outbox has stored and the gateway has not recorded.
  - *A gateway that exits on `receipts_lost`.* The store repeats an unacknowledged report to the new outbox, so the resend itself exited.
- **Test.** `test_payment_procedures.py` and `test_procedures.py` run the procedures' commands, and `test_migration.py` runs the two C++ samples. `test_manual_rules.py` pins what the manual says of `schema` and `through_tag`.
- **Cost.** The library is unchanged. `group_gateway` now accepts a batch only after its lane has connected once in that start, as `durable_gateway` does.
  The payment example runs one query and writes one reply for each payment; it was not timed.
