# Renaming the audit directory deleted the log and blocked the exit

- **Found by:** an independent tester (a model) of operations.
- **Symptom:** After `mv audit audit.archived` under a running endpoint, the audit thread created empty segments without end and deleted the real ones to keep `max_size`. Nothing was logged, and the process never exited.
- **Cause:** A failed `check_path` sealed the segment, but the next was created through the old directory descriptor and failed the same check. After a deleted directory, writes failed until a restart.
- **Fix:** The writer leaves the old directory alone, opens the configured path again and keeps its block numbers, so both logs list a gap. The failure is logged and counted.
- **Test:** `AuditPathChange.*` in `tests/audit_log/moved_directory_test.cpp`.
- **Cost:** None.
