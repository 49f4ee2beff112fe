# Tests failed when a sync or a thread stalled

**Found by** a developer (a model) who ran the suite with a preloaded library that delays threads by up to 0.4 s and syncs by up to 3 s.
In each case the product behaved as designed.

| Symptom | Cause | Fix |
| --- | --- | --- |
| `SqliteRestore.ABackup*` found no WAL, or another one. | To open a copy, the test hid the original for a moment. If the original's store had been idle for a second, it noticed that and closed its connection. | The test takes the same copies, and opens them at its end. |
| Three tests expected a failed write after they had deleted a file, and the write succeeded or had another error. | The pool checks an idle connection after a second, and replaces it without failing a write. | They require that error if the test has run for less than a second. Their other checks always apply. |
| `test_slow_consumer_holds_only_seconds_of_work` saw 10 s of work at the receiver. | If the queue runs empty, the receiver admits the backlog until it has measured the application's rate again. The test looked once. | It keeps 10 s of work pending, and waits until the receiver holds less than 5 s. |

A stall of 1.4 s at the rename or the deletion makes the tests of the first two rows fail before these changes, and not after them.
