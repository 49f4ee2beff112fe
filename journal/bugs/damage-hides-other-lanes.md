# Damage lost the batches of one lane below the last tag of another, and named none

**Found by** independent testers (models) of lanes, of the code's suspected weaknesses, and of backups.

**Symptom.** After the loss of a journal file, `last_stored_tag` was 1,682, and 146 batches below it were in no range of `storage_damaged`. Two zeroed blocks lost the latest batch of an idle lane in the same way,
and so did a `tar` backup of a running gateway. After a change to lanes, the loss of a journal file also took the former connections out of their group, which reordered its keys.

**Cause.** A commit restated only the connections that it changed, and a segment described only its own. What survived could therefore raise the last tag without saying what had been stored before it.

**Fix.** Each unit that survives damage by itself describes every connection. A commit restates the streams, withdrawals and position of each connection with unfinished messages,
and its whole summary if it has had no message since the opening, as a former connection never has.
A segment ends with a snapshot of all connections, including their attach states, which have the group records. Recovery applies the latest snapshot as a commit that follows a gap.

| Option | Why not |
| --- | --- |
| Lower the last tag to the last intact commit | The gateway would repeat every batch in the surviving segments. |
| Move the messages of all lanes to segments together | One commit would write up to 8 MiB for each lane. |
| Put the other lanes' tags into each segment | With 32 lanes and batches of 2 KiB, they take almost as much as the segment's own messages. |
| Restate the whole summary in each commit | The attach state makes it several times larger, and only the finished prefix needs that. |

**Cost.** About 45 bytes, twice, in each commit for each other connection with unfinished messages. There is no further sync. With 32 such lanes and one batch of 2 KiB for each commit, the median `send` took 193 to 291 µs against 165 to 193 µs on a busy host, and wrote as many blocks.
A segment that release 0.3.0 wrote has no snapshot, so the loss of its journal has the former effect until that segment has drained.

**Tests.** `LostLaneTest` zeroes each run of up to eight blocks, cuts the journal at each block, and deletes it.
