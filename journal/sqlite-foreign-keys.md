# Foreign keys and pragmas in a SQLite consumer

A SQLite consumer always enforces foreign keys, and refuses each pragma that would have no effect.

## The problem

A message whose row named a missing account was `delivered`. SQLite starts each connection with foreign keys off, and ignores
`PRAGMA foreign_keys` inside a transaction, where `schema` and `apply` both run. No program could turn them on.

## Options

| Option | Result |
| --- | --- |
| An option, off by default | The default would stay wrong, and differ from PostgreSQL. |
| Move the pragmas of `schema` before its transaction, and repeat them on each connection | `busy_timeout`, `locking_mode` and `query_only` would then break the store's own locking. |
| Always on, and refuse the rest | Chosen. |

A deferred constraint fails the `COMMIT` with `SQLITE_CONSTRAINT`, which already counts as the message's fault. The consumer splits the
batch, so that needed no code.

## What is refused

The authorizer refuses these inside the application's transactions, with an error that names the pragma. In `apply` that error does not
count toward `max_delivery_count`, since it is no fault of the message.

| Statement | Why it had no effect |
| --- | --- |
| `foreign_keys = OFF`; a `journal_mode` other than `WAL` | SQLite does not change them inside a write transaction. |
| `page_size`, `auto_vacuum`, `encoding` | The store has already created tables. |
| A name that `PRAGMA pragma_list` lacks | SQLite ignores unknown pragmas, such as the typo `foreign_key`. |
| In `schema`, a setting of the connection, such as `recursive_triggers` | That connection is closed before the first `apply`. |

## A hazard of the new default

With foreign keys on, `DROP TABLE` first deletes the table's rows, and so runs `ON DELETE CASCADE`. A `schema` that rebuilds a parent table
was harmless before, and would now empty the child tables. The authorizer therefore refuses a `DROP TABLE` that writes to another table, as
PostgreSQL does without `CASCADE`. Running `schema` with foreign keys off and checking afterwards was rejected: `foreign_key_check` would
read the whole ledger under the write lock at each start.

`tests/python/test_sqlite_constraints.py` has the tests.
