# SQL parameters were stored changed, and confirmed

**Found by** independent testers (models) of the bindings and of the stores; NaN, NumPy scalars, NUL and missing
parameters while fixing it.

**Symptom.** Text was garbled in a LATIN1 database. Python's 10**19 became negative, and a NumPy scalar a blob. SQLite
stored NULL for NaN and for a missing parameter. A statement ended at a NUL character.

**Cause.** No `client_encoding` was set, and each conversion accepted values that it could not represent.

**Fix.** Connections use `client_encoding=UTF8`. The other values fail their statement.

**Tests.** `PostgresVerdict.TextKeepsItsCharactersInALatin1Database`,
`ConsumerVerdict.AMissingParameterOrTruncatedTextCommitsNothing` and
`test_a_number_is_stored_unchanged_or_fails_its_message`.

**Cost and limits.** A Python program must convert a tag of 2**63 or more. C++'s `make_value` keeps its documented
mapping of such a `uint64_t` to a negative BIGINT.
