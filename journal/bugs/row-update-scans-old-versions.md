# After ANALYZE, each write of a small store read all old row versions

- **Found by** a developer (a model) who ran the tests with injected delays. `PostgresSnapshot.AClaimReadsFewPages` then
  lasted over a minute, so autovacuum visited the table, and the test failed.
- **Symptom.** While a backup holds its snapshot, a claim read 55 pages instead of 9 after 3,000 writes, and more with every write.
  No receipt was wrong.
- **Cause.** The product. The generic plan of `pullwire_replace_rows` assumes 10 keys. With statistics that show fewer than about
  10 live rows, one scan of the whole index looks cheaper than 10 lookups, and that scan visits every version that the snapshot keeps.
- **Fix.** A `LIMIT` that removes no key makes the planner assume one. It then chose lookups with 5 live rows or more, whatever the
  number of old versions. A loop over the keys needs no such estimate, but took 15 to 24 µs for each row, against 9 to 14 µs.
- **Cost.** None that a batch of 80 rows shows: 10 to 13 µs for each row.
- **Limit.** Only a new store, or one whose tables are upgraded from release 0.2.0, gets the new function. A store of release 0.3.0
  keeps the former one until a later release replaces the functions, because that needs the owner of the tables.
- **Test.** The same one, which now repeats its check after `ANALYZE` and fails without the fix. Autovacuum is off for that table.
