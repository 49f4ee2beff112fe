# A store kept committing after a dump had been loaded into it

**Found by** an independent tester (a model) of [the fix for restores](store-resumes-during-restore.md).

**Symptom.** An aggregator created a store between `createdb` and `pg_restore`, and a gateway attached. After the restore the store refused every attach, but that gateway got `delivered` for all of the 25 s observed.
Five messages of the dump were booked twice. The second restore, which the error asks for, discards everything that was confirmed meanwhile.

**Cause.** Only the verification counted the rows of `pullwire_store`, and a commit runs none.

**Fix.** That count is part of the incarnation, which every commit, claim and write compares. With one row the incarnation is unchanged.
Existing stores keep their functions, since only a new store has the key that lets a second row in.

**Option that was not built.** A worker could reconnect whenever a verification of the pool fails. That takes up to a second, and misses the application's own claims.

**Test.** `PostgresDump.ADumpThatIsLoadedIntoAnotherStoreEndsEveryOwnership`.

**Cost and limits.** No round trip. On a busy host, `pullwire_append_entry` took 27 to 43 µs instead of 21 to 37 µs, in three alternating runs. A batch calls it once.
The store still commits until the restore reaches `pullwire_store`. The second restore removes those rows, and their senders get `receipts_lost`.
