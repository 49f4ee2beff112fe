# A UTF-16 SQLite database could not be opened

**Found by** an independent tester (a model) of the clients.

**Symptom.** The error said that the file does not support WAL mode.

**Cause.** Text was read as a blob, which SQLite does not convert, and asking for its size then invalidated that pointer.

**Fix.** Text is read with `sqlite3_column_text`.

**Test.** `SqliteConsumer.TextKeepsItsCharactersInAUtf16Database`.

**Cost and limits.** None.
