# `doctor` passed a standby with another receipt store

- **Found by:** an independent tester (a model) of operations.
- **Symptom:** `doctor` exited with 0, and at the failover the standby refused the gateway with `store_mismatch`.
- **Cause:** Each receiver was tested alone, as a primary.
- **Fix:** `doctor` compares the store ids in the attach replies, which it reads from `ConnectionStatistics::receipt_store_id`.
- **Test:** `tests/python/test_doctor_standbys.py`.
- **Cost:** None.
