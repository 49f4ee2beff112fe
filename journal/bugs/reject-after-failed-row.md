# The rule for `reject` missed an error after a query's first row

**Found by** an independent tester (a model) of [that rule](reject-after-failed-statement.md), before its release.

**Symptom.** A Go `apply` rejected a message when a query met a malformed value in its second row. The rejection never became final, and the message stopped its connection.
After a lock timeout at the second row and a rollback to a savepoint, a valid message was rejected, also in Java with a fetch size.

**Cause.** Go and Java observed the calls that start a query. A later error arrives while the rows are read.

**Fix.** They wrap the rows too. In Java, `ResultSet.getStatement` thereby returns the guarded statement.

**Tests.** `TestAnErrorAfterTheFirstRowDecidesARejection` in Go, and `anErrorOfAFetchDecidesARejection` in Java.

**Cost.** One more indirect call for each row in Go, and a reflective one for each call of a `ResultSet` in Java. Neither was timed.
