# `inspect --export` did not know cancelled messages

- **Found by:** an independent tester (a model) of operations; the outbox's case while fixing it.
- **Symptom:** The export of a receipt directory ended with `array::at` at the first cancelled or expired message. The export of an outbox listed a cancelled message as `damaged`.
- **Cause:** Neither list of states was extended when cancellation was added.
- **Fix:** Both exports have the state `cancelled`.
- **Test:** The two cases with `cancelled` in their names in `tests/python/test_inspect.py`.
- **Cost:** None.
