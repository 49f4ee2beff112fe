# inspect listed a consumed message as expired

- **Found by** an independent tester (a model) of the bindings.
- **Symptom.** `inspect --export` gave the state `expired` to a message whose outcome was later `delivered`. The documented
  reconciliation, which joins the `pending` rows, skipped it. The state `cancelled` had the same fault.
- **Cause.** The export put the cause of a withdrawal in the state, although only a receiver decides the outcome.
- **Fix.** Such a message is `pending`, as in `read_outbox`. The JSON form has the cause in `cancellation`.
- **Test.** The cancelled and the expired case of `tests/python/test_inspect.py`.
- **Cost.** The CSV form keeps its columns, so it does not show the cause.
