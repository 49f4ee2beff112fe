# A test caught an exception class that does not exist

- **Found by** a developer (a model) who ran the tests in shuffled rounds on a busy machine.
- **Symptom.** `test_blocking_send_keeps_its_position_between_its_checks_for_signals` ended with an `AttributeError`.
- **Cause.** The test. Until its thread blocks in `send`, its probe raises an error, which it caught as `pullwire.MessageTooLarge`.
  The package has no such class, and the thread nearly always blocks before the first probe.
- **Fix.** The test catches `pullwire.Error` and checks the code. No other test names an attribute that the package lacks.
- **Test.** The same one. If the thread starts 0.3 s late, it fails before the fix and passes after it.
