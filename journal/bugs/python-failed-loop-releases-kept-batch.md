# A failed Python loop released a batch that the program was retrying

**Found by** an independent tester (a model).

**Symptom.** A reader task queued batches, and a worker task retried the first after an error. It committed 1, 4, 5, 6, 7, 8, 9, 2, 3. A handler that awaited before `reject` got `ValueError`.

**Cause.** Any receive on the thread released the messages of a failed loop, even if later ones had already been handed over.

**Fix.** A context variable holds the marks of the latest batch only, and each receive empties it. A child task inherits it, and a loop adopts the receiver's latest batch, so `asyncio.wait_for` works around either the receive or the loop. Marks per `asyncio.current_task` were rejected, because `wait_for` runs its argument as another task.

**Test.** `test_batch_is_kept_once_a_later_one_was_received`, `test_receive_of_another_task_releases_nothing`.

**Cost and limits.** A loop over an earlier batch needs `with` to release it. A thread keeps one small context variable for each receiver that it has used.
