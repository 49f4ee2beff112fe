# A test's own SQLite connection had no busy timeout

- **Found by** a developer (a model) who ran the tests in shuffled rounds on a busy machine.
- **Symptom.** In `ConsumerResubmission.NewOutboxGetsTheTagsThatWereJustCommitted`, the test's `DELETE FROM ledger` failed at once.
- **Cause.** The test. A consumer also writes between messages, and the connection of `SqliteBackend` did not wait for its lock.
  Two other tests had met this, and had each set a timeout for themselves.
- **Fix.** `SqliteBackend` sets the timeout for all its users. No assertion changed.
- **Test.** The same one. It failed in 9 of 476 runs before, and in none of 476 after.
