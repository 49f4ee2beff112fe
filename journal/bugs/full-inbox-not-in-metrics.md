# A full inbox left `storage_failing` at 0

**Found by:** An independent tester (a model) of the operator's tools.

**Symptom:** `receive` took no file, and the alert for failing storage stayed silent.

**Cause:** The metric covered only the receipt store, whose log is preallocated and kept working.

**Fix:** A batch that fails with `ENOSPC`, `EDQUOT`, `EIO` or `EROFS`, or in the file history, sets the metric for 10 s, which is
twice the longest retry interval. Each such period counts once in `storage_faults_total`.

**Tests:** `StorageMetricsTest` in `tests/command/test_operations.py`.
