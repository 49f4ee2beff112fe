# A second attempt followed a newer version of its file

**Found by:** An independent tester (a model) who followed up other testers' leads.

**Symptom:** `send --remove monday tuesday` repeated Monday's file, whose partial file was lost, after Tuesday's. Both
were removed, and the inbox had Monday's.

**Cause:** A failed input was queued again although a later input of its name had been sent.

**Fix:** An input waits until the earlier one of its name has its final outcome. Second attempts also keep their order
among themselves.

**Tests:** In `tests/command/test_only_copy.py`: `test_second_attempt_precedes_a_later_input_of_the_same_name`.

**Cost and limits:** One round trip per repeated name. While the receiver is down, the inputs from there on do not enter
the outbox.
