# With the simple protocol of pgx, a NUL in a text stopped its connection

**Found by** an independent tester (a model) of the clients.

**Symptom.** With `prefer_simple_protocol=true`, a message whose string had a NUL was never rejected, and its successors waited.

**Cause.** pgx puts the value into the query's text, which the NUL ends. The server reports a protocol violation, whose class the library took for a fault of the database.

**Fix.** That error, from the server's `pq_getmsgend`, is one that a value can cause. This costs nothing.

**Test.** `TestATextWithANulIsRejectedBehindATransactionPooler`.
