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
