# An audit log is complete only while it is open

All time in which an audit log was not open is listed as a gap with the cause `closed`.

This supersedes the rule of [audit-log.md](audit-log.md) that the time between a clean close and the next start counts as complete.

## The problem

After a restore of the log, the deletion of its newest segment or a run without it, a query listed no gap for the missing records. Each of these leaves files that equal those of a valid history, so
nothing in the directory can detect them. A start also had to create a file, so that a later reader would see the run; on a directory without a free name the endpoint did not start.

## Options

| Option | Result |
| --- | --- |
| Keep a counter in the outbox or the receipt store | It is restored together with the log, and endpoints in memory have neither. Not built. |
| Report the closed time as a gap | Chosen. The format is unchanged, and a start needs no write. |

The cost is that the list of gaps is never empty. A caller checks whether a gap overlaps the interval of its question.

## What the review found

When the newest segments were deleted and an index stayed, the next run reused that segment number. Queries by sender and tag then read the old index, and missed records that the log had. A new segment now deletes
an index with its number. `RecordsOfAnyDeletedSegmentsAreInAGap` deletes each range of segments, and requires every record to be either found or inside a gap, never both.
