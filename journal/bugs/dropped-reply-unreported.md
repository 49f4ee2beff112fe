# `send` could not tell a dropped reply from an empty one

**Found by:** a reviewer (a model) of the documented limits.

**Symptom and cause:** `receive --reply` left out an output above 1 KiB, and logged that only at the receiver.

**Fix:** It replies with a fixed text, which `send` prints as the `reason`. An earlier `send` prints it as the reply.

**Test:** `test_program_gets_headers_as_data_and_replies`.

**Cost:** None.
