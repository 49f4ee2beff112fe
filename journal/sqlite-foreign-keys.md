# Foreign keys and pragmas in a SQLite consumer

A SQLite consumer always enforces foreign keys, runs their actions only for a `DELETE` or an `UPDATE` in `apply`, and refuses each pragma that would have no effect.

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
| `foreign_keys = OFF` in `apply`; a `journal_mode` other than `WAL` | SQLite does not change them inside a write transaction. |
| `page_size`, `auto_vacuum`, `encoding` | The store has already created tables. |
| A name that `PRAGMA pragma_list` lacks | SQLite ignores unknown pragmas, such as the typo `foreign_key`. |
| In `schema`, a setting of the connection, such as `recursive_triggers` | That connection is closed before the first `apply`. |

## A hazard of the new default

With foreign keys on, `DROP TABLE` and `REPLACE` delete rows implicitly, and so run `ON DELETE CASCADE`. The first version refused only
`DROP TABLE`. A tester then seeded a parent table with `INSERT OR REPLACE` in `schema`, and the first start deleted all 5 delivered rows.

**`schema` runs with foreign keys off,** as it did before and as SQLite advises for migrations. No statement in it can run an action, so it
needs no detector, and a rebuild of a parent table works again. `foreign_key_check` then counts the violations. Only if there are any does
the schema run a second time, after a count of the older ones. The check took 0.11 s for a million rows, under the write lock. That cost had
first ruled this design out; it is now paid only when the schema has changed something. A schema that removes one old violation and adds
another passes, because a rebuild changes the row ids that could tell them apart.

**In `apply`, a `REPLACE` whose action changed a row fails its transaction,** without counting toward `max_delivery_count`.

| Option | Result |
| --- | --- |
| Refuse it in the authorizer, like `DROP TABLE` | Argued only. The authorizer sees no conflict resolution, cannot tell `ON DELETE SET NULL` from `ON UPDATE CASCADE`, and would refuse parents without children. |
| Refuse every action | Argued only. `ON DELETE CASCADE` would be unusable, unlike with PostgreSQL. |
| The pre-update hook | Chosen. It shows the deletion, the action one level deeper, and the new row, also inside a trigger. SQLite must be built with it. |

The first attempt detected nothing. It forgot the deletion at each traced start of a statement, and SQLite traces the start of an action
with the statement's own text. The state now ends with the statement.

An explicit `DELETE` runs its actions, also when a later statement inserts the same key. Earlier releases kept the child rows then. That
pair is the usual way to replace a parent together with its children, so the upgrade step asks for a review of it.

`tests/python/test_sqlite_constraints.py` has the tests.

## A table with one uncheckable key

`foreign_key_check` fails for a whole table if one of its keys needs the application's collation, so the first version skipped that table's other keys too.
Such a table now gets one generated query for each key. Registering a stand-in collation was not tried: it would misread the indexes that the real one has ordered.
