# The command's audit could hang a process in its leak check

**Found by:** A run of the whole suite under AddressSanitizer, at a high load.

**Symptom:** `test_directory_and_program_under_random_faults` failed once with "no progress". A batch-mode `send` printed
nothing after a run that had succeeded. A loop of that seed repeated it, with the hung process still traced.

**Cause:** The harness sent SIGCONT at the end of every pause and of every full disk. SIGCONT discards pending stop
signals, also those with which LeakSanitizer attaches to threads at exit. Its tracer then waits for ever, after the
command has printed its summary. Under such signals, 8 of 48 runs of `pullwire --version` hung.

**Fix:** Only a paused node gets SIGCONT, and only once its main thread and its traced threads have stopped. In the same
experiment 0 of 400 runs hung. A program that got its group's SIGSTOP while it started its own session is resumed too;
that race was not observed. The faults, their times and the limits are unchanged.

**Tests:** `NodeTest` in `tests/audit/test_command_faults.py`.
