# No test of the simulator noticed an ignored incarnation

- **Found by** CI's planted bug `incarnation_is_ignored`, which was no longer caught.
- **Cause.** `IdleOwnerNoticesANewIncarnation` also loses a receipt. Since an idle owner checks its stored verdicts, that check raises
  the same report.
- **Fix and test.** `RollbackTest.NewIncarnationEndsAnOwnershipWhoseRowsAreIntact` changes only the incarnation, and catches the planted bug.

A run of all 111 planted bugs then missed five more, which CI does not sample.

| Planted bug | Now |
| --- | --- |
| `watermark_is_ignored` | Hidden by the same check. A test of the store catches it, and the entry names that one. |
| `lease_is_ignored` | No test caught it. `TakeoverTest.ShortLeaseFlagsARepeatBetweenTwoStores` does. |
| `failovers_have_no_backoff` | `OutageSeriesTest` catches it, and the entry names that one. |
| `rate_guess_survives_excessive_loss` | **Not caught** by the simulator's directed tests or those of the rate control. |
| `empty_store_displaces_mark_ids` | **Not caught,** also with 100 starts instead of the test's 30. |
