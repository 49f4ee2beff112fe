# Joined inserts, kept plans and the consumer in each interface

## Problem

The documented consumer ran one statement for each message, and PostgreSQL parsed and planned every statement again in each transaction.
An earlier prototype had `queue_batch`, for which the application wrote `INSERT ... SELECT unnest($1), ...`.

## The interface

| Option | Verdict |
| --- | --- |
| The application writes `unnest` | The text does not run in SQLite, a column of only NULL has no type, and one large batch can exceed the server's limit of 1 GB. |
| Join consecutive `execute` calls silently | Existing programs would gain, but an `AFTER` trigger would see later rows, so some would store other values. |
| `insert("table (a, b)", values...)` | It needs no parser, but has no casts. A ledger needs `numeric`, `uuid` and timestamps. |
| Several tuples in one `VALUES` | Each number of rows and each pattern of NULL is another statement to plan. Not measured. |
| **`insert_row` with the text of `execute`** | Chosen. A program changes one word, and both databases take the same text. |

`InsertStatement` recognizes one narrow form, and all else runs unchanged, so a text that it does not understand costs only time. Values stay
parameters. `ON CONFLICT DO UPDATE` is not joined, because it fails if two rows of a statement have the same key.

The first version also joined rows that were not consecutive, table by table, and any expression without a subquery. A comparison with `execute`
showed that this stored other values without an error.

| Case | Effect | Rule now |
| --- | --- | --- |
| `currval` in a child's values or in its column's default | Every child got the batch's last parent. | Only consecutive rows are joined. An application can write one loop for each table. |
| A `STABLE` function that reads the table | It saw no earlier row of its statement. | Function calls are declined, apart from a few built-in ones. |
| The same function in field notation, `($1::bigint).name` | The same. | A field selection is declined. |
| A rule with `DO ALSO UPDATE` that keeps a total | The total had one row of each statement. | A probe precedes the joined statement; see below. |
| A NULL as an operand | It took the type of other messages' values, so `coalesce($1, $2)` rounded an integer. | An operand needs a cast. |

The text does not show a rule, so the server has to be asked. The last option was built; the others were only reasoned about.

| Option | Verdict |
| --- | --- |
| Read `relhasrules` once | It misses a rule that is added later. |
| Read it in each transaction | A REPEATABLE READ snapshot misses a rule whose creation the insert has waited for. |
| Put the insert into a `WITH` | The server allows a single unconditional `DO INSTEAD` there. |
| An empty `INSERT ... ON CONFLICT DO NOTHING`, which the rewriter refuses for most rules | Running it fires statement triggers, and `EXPLAIN` plans it each time. |
| **Only parse that statement,** in the same pipeline | Parsing runs the rewriter and locks the table. It adds no round trip. After a refusal, the transaction is repeated without joining. |

A comparison with `execute` then found three cases that this probe had passed, each with wrong rows and no error.

| Case | Change |
| --- | --- |
| `DO ALSO` on an automatically updatable view, for which the rewriter allows `ON CONFLICT` | The probe is inside a `WITH`. |
| A conditional `DO INSTEAD NOTHING` that skips duplicates, and has no action to refuse | The probe has a `RETURNING`. |
| `SET LOCAL search_path` between two inserts with one text | The probe is repeated after any other statement. |

An array has at most 64 KiB. Rows of 16 KiB gained nothing (106.7 against 104.4 µs at the server, one run each), so larger arrays would only use memory.

A [check of the table's definition](write-checks.md#plain-tables) has since replaced that probe.

## Kept plans

| Risk | Rule |
| --- | --- |
| A pooler gives the session, with its names, to another client. | Statements get names only if the server's process id is the one that the client was told. |
| A generic plan for a table of one row scans that table when it has grown. The server keeps it until an `ANALYZE`. | `DISCARD PLANS` once a second. |
| `ALTER TABLE` changes a result's or an inferred parameter's type. | A statement that fails is prepared again. These errors never count against a message. |
| `apply` runs `DEALLOCATE ALL`. | The connection names nothing more once it sees that command. Waiting for the first unknown name was not enough, as that error makes the worker reconnect. It still does if the command goes through the native handle. |
| The server converts `'now'` and `'today'` when it prepares a statement, so rows got a time up to a second old. | A text with [any string literal](bugs/kept-statement-stores-wrong-value.md) gets no name. |
| Texts with literals never repeat. | At most 128 names. |

## Python

A message cost about 10 µs more than in C++. Each one imported a module and ran two constructors that are written in Python, and each
bytes parameter imported another module. The objects are now filled through the C API, and are still the same dataclass. `set_reply` and `reject`
converted the ids of the whole batch to find their message, which made a reply to every message quadratic.

## Measurements

`benchmarks/compare_consumers.py`: one sender keeps one worker busy, with 64-byte payloads and a primary key, in PostgreSQL 15 on tmpfs. Other jobs
overloaded the machine, and runs of one variant differ by up to a factor of two. All of it was before the receipt log. The figures are µs of CPU for each message.

**Each change alone,** at the server: the median and the range of four runs of 4 s, with the four variants running at the same time.

| Batch | Neither | `insert_row` | Kept plans | Both |
| --- | --- | --- | --- | --- |
| 8 | 110 (85 to 140) | 114 (93 to 130) | 92 (66 to 104) | 80 (66 to 94) |
| 64 | 29 (26 to 32) | 18 (17 to 20) | 24 (20 to 25) | 14 (12 to 17) |

**Each interface,** at the consumer and at the server: medians of three alternating runs of 1 s, before and after all changes.

| | C++ | C | Python |
| --- | --- | --- | --- |
| PostgreSQL, batches of 512, before | 9.2, 14.5 | 10.2, 15.2 | 22.2, 17.1 |
| After | 6.0, 6.3 | 6.0, 5.9 | 9.1, 6.4 |
| PostgreSQL, batches of 8, before | 77, 125 | 81, 110 | 79, 109 |
| After | 104, 137 | 74, 88 | 97, 107 |
| SQLite, batches of 512, before and after | 7.8; 7.9 | 7.9; 7.3 | 17.6; 10.8 |
| SQLite, batches of 8, before and after | 47; 50 | 48; 46 | 59; 56 |

With batches of 8 this series shows only noise, which is why the first table has simultaneous runs. The fixed cost of a transaction dominates there in every interface.
