# An exception from a consumer's callback ended the process

**Found by** an independent tester (a model) of the stores.

**Symptom.** The aggregator aborted when `apply` threw something other than a `std::exception`, or `handle_failure`
threw at all.

**Cause.** Only `apply` had a handler, and only for `std::exception`.

**Fix.** All callbacks run through `call_application`. An exception from `apply` fails the batch, and one from a handler
is logged.

**Tests.** `SqliteVerdict.NoExceptionOfACallbackEndsTheProcess`.

**Cost and limits.** None.
