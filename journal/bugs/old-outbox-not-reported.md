# An old outbox was not always reported

- **Found by** independent testers (models) of the documented limits and of operations.
- **Symptom.** No `outbox_behind` at the second restore of a backup, a spare gateway's second start, the return of a newer store,
  or a wipe just after the outbox got its name.
- **Cause.** Positions were compared only at a first attach, and an unlisted stream counted only if its index was above all listed
  ones. Naming left the index rows under the unnamed prefix.
- **Fix.** Each change of owner compares positions. Any stream of the same outbox name counts, unless the outbox lists it, has
  reported it up to that end, or has forgotten it as older than all listed ones. The stream of an instance that returns after
  another gets the highest index. Naming moves the index rows of
  all of the outbox's streams, also the unlisted ones.
- **Test.** `LostRecordTest.EachOfTwoAlternatingCopiesHearsOfTheOther`, `ResubmissionTest.EveryRestoreOfOneBackupIsReported` and
  `WipeJustAfterNamingIsReported`.
