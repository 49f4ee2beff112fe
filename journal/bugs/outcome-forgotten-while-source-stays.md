# `send` forgot the outcome of a file that stayed, and sent it again

**Found by** an independent tester (a model) of the operator's tools.

**Symptoms.** An exactly-once SQL consumer booked the files of a `send --raw --watch --remove --outbox` gateway twice, mostly without a flag.

| Trigger | Booked twice |
| --- | --- |
| SIGTERM while the start compares the spool with the outbox | Over 9,950 of 10,000 |
| The documented drain without inputs, before adding `--group` | 200 of 200 |
| A restart after files had ended as `unknown` | 7 of 7 |

A file that is open or unreadable at the start, a spool that is mounted late, and a delivered file that cannot be deleted had the same effect.

**Cause.** An outcome in the outbox was the only evidence that a spool file had been taken. `send` acknowledged it whether or not the file was gone.

**Fix.** An outcome `delivered` or `unknown` of a file that was sent with `--remove` is acknowledged only once the source is deleted or has a synced record (`SourceRecords`).
Each file is looked up just before its first part is submitted, when its digest is already known, so it does not matter when the file appears. A delivered file is then only removed, after a probe.
An `unknown` one is sent with `pullwire-repeat`, and one whose message is still pending waits for the outcome. A later file of the same name erases a record, because it may have replaced the file.
A lost receipt turns a record into `unknown`.

After a signal, the comparison at the start continues until `--drain-timeout`. If it does not finish, the run does not connect.
Without `--remove` there are no records, so the outcome of an input that cannot be read stays unacknowledged.
Adding `--group` without a drain sent the spool again, and the drain that the error advised then booked it a second time. Such a run is now refused.

| Option, not built | Why not |
| --- | --- |
| Leave the outcome unacknowledged | Outcomes count against the send buffer, so a drain stops after 65,536 files. Each start reports them again, and they keep neither name nor time. |
| Store the path, and let the drain delete the file | A gateway that is moved has other paths, and a failed removal still needs a record. |
| Erase a record when a run does not find its file | A spool that is not mounted yet looks empty. |

**Cost and limits.** A file that is removed at once costs a few hashes and no write. A file that stays costs one empty file in the outbox, and each batch of them one sync. On a heavily loaded machine, `send --remove --outbox` of 3,000 small files took 11.9 to 16.7 s, against 11.3 to 13.6 s before, in three alternating runs.
If somebody else deletes the source, its record stays for 90 days, and the first copy with the same name, content and time is removed as delivered without being sent.
An outcome that a killed run left unacknowledged has no name. If it has no input either, a file with a file header is sent again, and `receive` flags it.

**Tests.** `tests/command/test_retained_sources.py`. `test_unfinished_comparison_delivers_nothing`, and those in which a file must be sent again or must stay, guard against overcorrection.
