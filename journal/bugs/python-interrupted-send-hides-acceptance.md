# An interrupted Python `send` hid that it had accepted the message

**Found by** an independent tester (a model) who followed up other testers' leads.

**Symptom.** `send` raised `KeyboardInterrupt` without an id. The program sent the batch again, and it arrived twice,
unflagged.

**Cause.** The signal handler ran after the acceptance, and its exception replaced the id.

**Fix.** Any exception that leaves `send` or `try_send` after the acceptance has `message_id`, as a cancelled `deliver`
already had. Returning the id would have had to drop or delay the exception.

**Test.** `test_an_interrupted_send_names_the_message_that_it_accepted` in `tests/python/test_interrupts.py`.

**Cost.** One more Python call per message.
