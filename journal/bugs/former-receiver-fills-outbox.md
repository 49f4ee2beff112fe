# Messages for a former receiver stopped `send` for good

**Found by** an independent tester (a model) of the operator's tools.

**Symptom.** With 64 MiB waiting for an aggregator that was gone, the service sent 0 of 100 files to its replacement.

**Cause.** `send` bounds its outbox at four send buffers, and the messages for the former name had used them up.

**Fix.** The bound is four send buffers more than what other names hold at the start.

**Cost.** The start reads the outbox's journal once more, and the outbox grows by up to that bound for each former name.

**Test.** `test_messages_for_a_former_receiver_leave_room_in_the_outbox` in `tests/command/test_changed_deployment.py`.
