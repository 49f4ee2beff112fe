# A record let `send` delete a file that its receiver did not have

**Found by** an independent tester (a model) of the records in the outbox's `sources`, before a release had them.

**Symptoms.** After a drain without inputs, `send --remove` printed `delivered`, deleted a file and exited with 0 in two cases in which the receiver had no copy:

- The receiver had lost its disk since the drain. The same run logged `receipts_lost`.
- The file was a `cp -a` copy in the spool for another receiver, and both used one outbox.

**Cause.** A record was applied before the connection had attached, and the removal did not read it again. A record also had no receiver.

**Fix.** The removal waits for the connection, whose attach reports any loss, and then reads the record again. If it has become `unknown`, the file stays and the run fails. The next run or scan sends the file with `pullwire-repeat`.
No event tells that the urgent lane has attached, so a raw file with `--priority high` gets a probe, as a named file does.

A record has a hash of its connection's name. Unless that is the run's receiver, group or one of its standbys, the record counts as `unknown`. Ignoring it would book a file twice after a receiver was renamed.

**Cost and limits.** A recorded file is no longer deleted while its receiver is unreachable. After a change to a receiver with another name that cannot flag a file, a recorded file stays as `unknown`.

**Tests.** `LostReceiptTest` and `test_copy_for_another_receiver_is_sent` in `tests/command/test_retained_sources.py`.
