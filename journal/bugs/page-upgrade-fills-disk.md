# The second copies of receipt pages took all free space

- **Found by** an independent tester (a model) of the attach fixes.
- **Symptom.** After an upgrade, `receipts.pages` grew until its disk was full, which left the log no room.
- **Cause.** Every commit rewrote pages that lacked a second copy, whatever was free.
- **Fix.** Those rewrites wait while under 32 MiB are free. A page that changes still gets both copies.
- **Test.** `ReceiptDirectory.SecondCopyWaitsForFreeSpace`.
- **Cost.** On such a disk, unchanged pages keep one copy.
