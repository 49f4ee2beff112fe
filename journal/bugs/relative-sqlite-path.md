# A relative SQLite path followed the working directory

**Found by** an independent tester (a model) of the clients and connectors.

**Symptom.** After `chdir`, the store's new connections opened another file.

**Cause.** Each connection resolved the path again.

**Fix.** The path is made absolute when the store opens.

**Tests.** `SqliteFiles.ARelativePathOutlastsAChangeOfTheWorkingDirectory`.

**Cost and limits.** A `file:` URI is passed on as it is.
