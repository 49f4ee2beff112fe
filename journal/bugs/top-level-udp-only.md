# The top-level key `udp_only` was refused

**Found by:** Independent testers (models) of the command and of the operator's tools.

**Symptom:** A configuration as documented ended with status 2.

**Cause:** The key was missing from the list of top-level keys.

**Fix:** It is in the list.

**Tests:** In `tests/command/test_program_runs.py`: `test_udp_only_is_a_top_level_key`.
