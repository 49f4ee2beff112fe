# A receiver confirmed into a directory that no longer opened

- **Found by** an independent tester (a model) that followed up leads.
- **Symptom.** After `receipts.pages` was deleted, or a backup was copied over the open files, messages were confirmed and the
  next start failed.
- **Cause.** A commit checked only the log files' paths and the active one's size.
- **Fix.** It also checks the path and size of the page file, and fails without it. It reads its last seal back, and writes a
  checkpoint from memory if that differs. Pages that a copy has overwritten read as damaged.
- **Test.** `ReceiptFiles` in `tests/store`.
- **Cost.** A cached read and up to three `stat` calls per commit.
