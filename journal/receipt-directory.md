# Old rows of a receipt directory stay on disk

## Problem

The log keeps its whole state in memory and rewrites it at each checkpoint. Without eviction, each start of a
sender leaves two rows of about 50 bytes, so memory and checkpoint stalls would grow for ever. Half of the keys
are random stream ids.

## Options

These were compared on paper; only the last was built.

| Option | Verdict |
| --- | --- |
| SQLite or LMDB inside the library | A new dependency of every program, and outside the fake disk on which the crash tests run. |
| Sorted runs with merges | A merge blocks commits for as long as it takes to rewrite the store: about 30 s at 18 million streams. A merge thread would need a thread-safe fake disk. |
| A hash file | No order, so no "latest streams". |
| **Copy-on-write pages, with their index in the log** | Chosen. Above 24,576 logged rows, a commit rewrites at most the 128 pages with the most changes, so its delay has a bound of about 4 MiB of writes. Memory has about 100 bytes for each 32 KiB page. |

The cost is write amplification in a very large store, where a page write frees only a few rows. At 5,000 starts a
day that does not matter.

Commits share syncs: a transaction releases the mutex before its sync, and the next one reads its rows. That is
safe because a verdict is reported only after a later write has committed. A failed commit stays queued with its
pages, since it may be on the disk and refer to them.

## A wrong guess

I expected a damaged page to cost only the senders with rows in it. The test refused all 1,500. Every attach also
reads a horizon row and a report row, which seldom exist, and the one page between the `c` keys and the `i` keys
answered "damaged" for all of them. Pages now never span two kinds of row.

## Incarnations

I first gave directories and SQLite files none, because no receiver runs through their restore. An independent check
found the case that needs one: drain, backup, a clone delivers a message, restore. The drain record is back, so the
original sender hands that message over unflagged.

The identity of a file that is never written would miss `rsync`, which leaves that file alone. So each open creates
`receipts.stamp` again and records its inode and change time in the log; a restored log names an older stamp. A crash
between the two only costs flags. SQLite has peers and no write lock at open, so it uses the inode and the time of
birth of its file, and misses a restore into the existing file. A stamp that each attach renews under the write lock
would close that; it is not built.

## 100,000 starts of one sender name

`pullwire-receipt-benchmark starts 100000`, real senders from four outboxes, 36 minutes on a VM with a load average of 40
to 100. RSS includes the senders. The first start's backup heard `delivered` and `rejected`, with no hand-over, from both stores.

| After | 10,000 | 20,000 | 50,000 | 100,000 |
| --- | --- | --- | --- | --- |
| Directory: RSS, MiB | 35.2 | 38.5 | 42.1 | 45.0 |
| PostgreSQL: RSS, MiB | 24.8 | 25.5 | 26.5 | 27.7 |

The directory then had 30 MB. Its RSS still rose by about 60 bytes a start at the end, and PostgreSQL's by 25; the page
index explains only a few of those, and I did not find the rest. The receiver's attach quota held the rate near 47 starts/s,
and its refusals probably explain a p99 of 0.5 to 1 s throughout. Afterwards, 200 more starts took a median of 23 ms from
`connect` to both outcomes with the full directory, and 26 ms with an empty one; with PostgreSQL 19 ms, and 14 ms in a
database without that name (one run each).
