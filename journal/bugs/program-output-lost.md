# A file was confirmed although its program's output was lost

**Found by:** An independent tester (a model) of the command's fixes.

**Symptom:** With `receive -- cat | importer`, files were `delivered` and removed after the importer had exited. When it
paused for 4 s, 20 of 36 MiB were lost.

**Cause:** The program's output went into the backlog of result lines, which hides write errors, drops text beyond 16
MiB and ends with the process.

**Fix:** The program inherits standard output again, so it blocks or gets the write error itself. A relay without a
backlog [had other bugs](program-output-relay.md).

**Tests:** In `tests/command/test_program_runs.py`: `test_file_whose_output_is_blocked_at_a_stop_is_not_confirmed`,
`test_file_whose_output_has_no_reader_is_not_confirmed`.

**Cost and limits:** A full pipe [blocks the program](unread-output-stops-program.md). What the pipe holds when its
reader exits is lost, as in any pipeline. A shell that reports its command's SIGPIPE as status 141 rejects the file.
