# A second asyncio task acknowledged a report before its handler ran

**Found by** an independent tester (a model) of the clients.

**Symptom.** Two tasks shared an `AsyncReceiver`. After a kill, `on_event` never got an `outbox_behind`.

**Cause.** The handler runs in the loop's next iteration, and the other task's poll acknowledged the report before that.

**Fix.** A task polls no events while a call of the handler is due.

**Test.** `test_no_task_polls_events_before_the_handler_has_the_previous_ones`.

**Cost and limits.** Later events wait for one iteration of the loop.
