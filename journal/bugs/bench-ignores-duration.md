# `bench` ran far beyond `--duration`

**Found by:** A CI run under ThreadSanitizer at a load average of 100, in which `test_client_measures_a_server` timed out.

**Symptom:** `bench --duration=100ms --size=4MiB` ran for over 60 s. With 12 such runs on 4 loaded cores, 9 of 14 did.

**Cause:** The loop checked the duration only after a burst of 64 messages. A full send buffer usually ends a burst, but not where
copying a message takes longer than delivering it: about a second each under ThreadSanitizer.

**Fix:** The burst ends with the duration.

**Test:** `test_burst_ends_with_the_duration` in `tests/command/test_operations.py`.
