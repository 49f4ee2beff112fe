# No test of the simulator noticed an ignored incarnation

- **Found by** CI's planted bug `incarnation_is_ignored`, which was no longer caught.
- **Cause.** `IdleOwnerNoticesANewIncarnation` also loses a receipt. Since an idle owner checks its stored verdicts, that check raises
  the same report.
- **Fix and test.** `RollbackTest.NewIncarnationEndsAnOwnershipWhoseRowsAreIntact` changes only the incarnation, and catches the planted bug.
