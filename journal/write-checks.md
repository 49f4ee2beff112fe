# Checking what `apply` has written

**Problem.** The text of a statement does not show [a foreign or unlogged table](bugs/foreign-and-unlogged-tables.md), nor [a trigger that makes joined rows differ](bugs/joined-rows-differ-from-execute.md).
The server must be asked, inside the batch's one round trip, after the statements have locked their tables, and without slowing `insert_row` into an ordinary table.

## Written tables

The transaction's own locks name every table that it has written, also through triggers and partitions. The check is the query of a held cursor, which the server runs inside the `COMMIT`:
after the deferred triggers, and before the commits of foreign servers. The cursor is closed in the same pipeline or script, so a driver's `COMMIT` moved into that script.

| Option | Result |
| --- | --- |
| A statement before the `COMMIT` | It misses the writes of deferred triggers. `SET CONSTRAINTS ALL IMMEDIATE` [changes their meaning](sql-driver.md). |
| A function in the store's schema | It would keep its plan, but needs an upgrade by the owner, and `apply` may have changed the role or the search path. |
| Reading the locks only if `pg_class` has such a table | That scan took 150 µs in an empty database and grows with it, against 410 µs for the locks of 24 busy sessions. |
| A list of such tables, read once a second | A batch could commit right after `SET UNLOGGED`. |

A query of the catalog misses [what a deferred trigger has created](bugs/deferred-trigger-never-commits.md), and above READ COMMITTED, the migration for which the insert has waited.
The check therefore uses only functions that read the current definition.

## Plain tables

A table is *plain* if an insert into it runs no code that can see other rows or write elsewhere. Rows are joined only into such a table, and a batch with only such inserts needs no check of its locks.

Run as a kept statement, a short version of that query took 160 µs, against 50 µs for the former probe. So it runs only after a change. The kept statement names the table in a `regclass` constant,
which makes the server parse it again after each change of that table. Its literal `'now'` then equals `now()` in exactly that transaction, and only then does `query_to_xml` plan and run the query.
`DISCARD PLANS` repeats it once a second. For a partitioned table, and behind a pooler, it runs in each batch.

| Option | Result |
| --- | --- |
| A cheap statement that fails after a change | Argued only. Each automatic `ANALYZE` would repeat a batch. |
| An event trigger that counts changes | It needs a superuser. |

## Cost

`benchmarks/compare_consumers.py` with payloads of 64 bytes: the server's µs of CPU for each message, as the median and the range of three runs of 2 s. Both versions ran at the same time, on an overloaded machine.
The figures for Go and Java include [preparing their statements in each batch](bugs/kept-statement-stores-wrong-value.md).

| | Batches of 64, before | After | Batches of 512, before | After |
| --- | --- | --- | --- | --- |
| C++, `insert_row` | 9.5 (9.3 to 9.7) | 9.1 (8.8 to 9.9) | 4.3 (3.7 to 4.4) | 4.2 (4.0 to 4.5) |
| C++, `execute` | 17 (16 to 17) | 23 (23 to 23) | 12.5 (11.8 to 12.7) | 12.9 (12.8 to 13.0) |
| Go, lib/pq | 37 (25 to 37) | 39 (30 to 43) | 9.1 (9.0 to 11.5) | 10.1 (9.8 to 12.9) |
| Go, pgx | 26 (20 to 28) | 44 (36 to 46) | 8.2 (6.2 to 8.4) | 13.1 (10.4 to 14.0) |
| Java | 28 (24 to 28) | 35 (29 to 40) | 7.6 (6.2 to 9.6) | 9.2 (8.9 to 12.7) |

The check of the locks thus costs about 0.4 ms for each batch, and no round trip. One worker's rate fell by about a quarter with pgx, which now parses each statement as lib/pq does, and by an eighth to a quarter with Java.
