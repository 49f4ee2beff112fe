# The Go gateway stopped for good at a line above 64 KiB

**Found by** an independent tester (a model) of the bindings.

**Symptom.** Each run exited with `token too long`.

**Cause.** `bufio.Scanner` has that limit by default.

**Fix.** A line may have `max_message_size`. At a longer one, both gateways drain the earlier lines, name it and exit
with 1.

**Test.** `test_a_line_may_have_the_maximum_message_size` in `tests/runtimes/test_gateways.py`.

**Cost.** None.
