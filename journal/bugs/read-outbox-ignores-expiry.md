# `read_outbox` listed an expired message like a valid one

- **Found by:** an independent tester (a model) of the reports, by reading.
- **Symptom:** The entry had its payload and no cancellation, so a program that moves entries to another receiver would send it after its expiry.
- **Cause:** `read_entries` passed no time to the reader, which compares expiry times with it.
- **Fix:** `read_outbox` and `inspect` pass the present. An expired entry has `Cancellation::expired` and, like every cancelled one, no payload.
- **Test:** `test_expired_message_is_listed_as_expired` in `tests/python/test_inspect.py`.
- **Cost:** None.
