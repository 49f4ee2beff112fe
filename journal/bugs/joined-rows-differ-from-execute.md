# `insert_row` had other results than `execute`

**Found by** comparisons of the two calls, and by an independent tester (a model) of the assumptions about outside software.

**Symptom.** With joined rows, a trigger, a default, a constraint or a policy saw another state of the table, and stored other values without an error. A row could refer to a later one.
Two rows with a composite value `($2::numeric, $3::text)` failed with "cannot cast type record" at each retry, and stopped their connection.

**Cause.** Joined rows are one statement. The library looked only for rules, and the manual left the rest to the reader. PostgreSQL converts a row constructor to its column's type only in `VALUES`.

**Fix.** Rows are joined only into a [plain table](../write-checks.md#plain-tables), which the server verifies in the same round trip. The parser declines a row constructor.
If a message fails alone with joined rows, it is applied again without joining before anything is concluded, and so is each of its retries.

**Tests.** `LineNumberTest` and `PostgresJoinedInsertTest.ARowCannotReferToALaterOne` in `tests/store/joined_insert_test.cpp`.

**Cost.** A table with an insert trigger, a policy or a function of the application gets one statement for each row. The check replaces the probe for rules.
