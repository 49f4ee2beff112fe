# Only the first run after a lost outbox flagged its files

**Found by** the developers, as a limit of [the flags for a restored spool](restored-spool-unflagged.md).

**Symptom.** After the outbox was lost, a script passed its files to one run of `send --raw` each. Only the first file was flagged, and the aggregator booked the others twice.
A watcher did the same with a restored file that reached its directory late.

**Cause.** A run acknowledged `outbox_behind` once its own inputs had outcomes. No run knows whether further restored files will follow.

**Fix.** The lost outbox can only have sent files that existed before the report. The attach state keeps the report's wall time, and `send` takes back the acknowledgement before each file whose modification time is not later.
The report then flags that file in the usual way, also across a restart.

| Option | Why not |
| --- | --- |
| Never acknowledge | Every new file would be flagged for good. |
| Acknowledge at the first run with only new files | A restored file can follow a new one. |
| A flag for one message | It needs a new field in the outbox's message record, and in the API. |

**Cost and limits.** One lock for each file. An old file that was never sent is flagged too, with the event. A restore that gives the files new times after the first run is not recognised.

**Tests.** `test_later_runs_flag_the_restored_files_and_no_new_one` and `test_watcher_flags_a_restored_file_that_comes_late` in `tests/command/test_copied_gateway.py`.
