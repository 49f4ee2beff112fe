# `send` exited with 0 for an expired file, after it had delivered another with its name, size and time

**Found by** an independent tester (a model).

**Cause.** A delivery cancels the failure of an earlier run's file with the same transfer id. That id had neither the inode nor the content.

**Fix.** The digests must be equal too, where the outbox still has the last part.

**Test.** `test_expired_file_is_a_failure_beside_another_with_its_name_size_and_time`.

A file that was cut off has no digest, so the [transfer id has the content now](../files-are-their-content.md). `test_cut_off_file_is_a_failure_beside_another_with_its_name_size_and_time`.
