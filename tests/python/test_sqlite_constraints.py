"""Foreign keys and pragmas in a SQLite consumer."""

import contextlib
import sqlite3
import threading
from typing import Any

import pullwire
from command_case import TIMEOUT, wait_until
from endpoint_case import EndpointCase
from pullwire import Outcome, sql

ACCOUNT_SCHEMA = [
    "CREATE TABLE accounts (id INTEGER PRIMARY KEY)",
    "INSERT INTO accounts VALUES (0), (1), (2), (4), (5)",
]


def insert_tags(transaction: sql.Transaction, messages: list[sql.BatchMessage]) -> None:
    for message in messages:
        transaction.execute("INSERT INTO ledger VALUES ($1)", message.tag)


class SqliteConstraintTest(EndpointCase):
    def open_consumer(self, schema: list[str], **options: Any) -> sql.Consumer:
        consumer = sql.Consumer(
            self.load_credentials("agg"),
            database=sql.Sqlite(self.directory / "ledger.db"),
            listen=[self.address],
            schema=schema,
            **{"apply": insert_tags, "max_delivery_count": 2, **options},
        )
        self.addCleanup(self.close_endpoint, consumer)
        return consumer

    def read_column(self, query: str) -> list[object]:
        with contextlib.closing(sqlite3.connect(self.directory / "ledger.db", TIMEOUT)) as database:
            return [row[0] for row in database.execute(query)]

    def check_missing_account(
        self, constraint: str, *statements: str, last_statement: str = "SELECT 1"
    ) -> None:
        """Tag 3 names no account, and first comes in a batch with others."""
        batches: list[list[int]] = []
        has_backlog = threading.Event()

        def apply(transaction: sql.Transaction, messages: list[sql.BatchMessage]) -> None:
            batches.append([message.tag for message in messages])
            has_backlog.wait(TIMEOUT)
            for statement in statements:
                transaction.execute(statement)
            insert_tags(transaction, messages)
            transaction.execute(last_statement)

        schema = [*statements, *ACCOUNT_SCHEMA, f"CREATE TABLE ledger (account {constraint})"]
        consumer = self.open_consumer(schema, apply=apply)
        sender = self.open_sender()
        connection = sender.connect("agg", [self.address])
        connection.send(b"x", tag=0)
        wait_until(lambda: batches)
        message_size = wait_until(lambda: consumer.receiver.get_statistics().unconsumed_bytes)
        for tag in range(1, 6):
            connection.send(b"x", tag=tag)
        wait_until(lambda: consumer.receiver.get_statistics().unconsumed_bytes >= 6 * message_size)
        has_backlog.set()
        outcomes = {c.tag: c.outcome for c in self.take_completions(sender)}
        self.assertEqual(
            outcomes, dict.fromkeys(range(6), Outcome.DELIVERED) | {3: Outcome.REJECTED}
        )
        self.assertEqual(self.read_column("SELECT account FROM ledger"), [0, 1, 2, 4, 5])

    def test_repair_of_an_older_violation_hides_no_new_one(self) -> None:
        # Entry 1 lacks its account. Each batch ends with a statement that repairs it.
        batches = {
            1: ["INSERT INTO ledger VALUES (2, 'b', 99)"],
            2: ["UPDATE ledger SET account = 99 WHERE id = 0"],
            3: ["DELETE FROM accounts WHERE id = 5"],
            4: ["UPDATE accounts SET bank = 'c' WHERE id = 5"],
            5: ["INSERT INTO ledger VALUES (2, 'B', 8)", "INSERT INTO accounts VALUES (8, 'b')"],
        }
        with contextlib.closing(sqlite3.connect(self.directory / "ledger.db")) as database:
            database.executescript(
                """CREATE TABLE accounts (id INTEGER, bank COLLATE NOCASE, PRIMARY KEY (bank, id));
                CREATE TABLE ledger (id INTEGER PRIMARY KEY, bank, account,
                    FOREIGN KEY (bank, account) REFERENCES Accounts DEFERRABLE INITIALLY DEFERRED);
                INSERT INTO accounts VALUES (5, 'b');
                INSERT INTO ledger VALUES (0, 'b', 5), (1, 'b', 7)"""
            )

        def apply(transaction: sql.Transaction, messages: list[sql.BatchMessage]) -> None:
            if statements := batches.get(messages[0].tag):
                for statement in [*statements, "INSERT INTO accounts VALUES (7, 'b')"]:
                    transaction.execute(statement)

        self.open_consumer([], apply=apply, max_batch_size=1, max_delivery_count=1)
        sender = self.open_sender()
        connection = sender.connect("agg", [self.address])
        outcomes = {}
        for tag in batches:
            # The message with the tag 0 shows that the database accepts others.
            connection.send(b"x", tag=tag)
            connection.send(b"x", tag=0)
            outcomes |= {c.tag: c.outcome for c in self.take_completions(sender) if c.tag}
        self.assertEqual(
            outcomes, dict.fromkeys(batches, Outcome.REJECTED) | {5: Outcome.DELIVERED}
        )
        self.assertEqual(self.read_column("PRAGMA foreign_key_check"), [])

    def test_collation_of_a_child_does_not_decide_its_parent(self) -> None:
        def apply(transaction: sql.Transaction, messages: list[sql.BatchMessage]) -> None:
            transaction.execute("INSERT INTO ledger VALUES ('A')")
            transaction.execute("INSERT INTO accounts VALUES ('A')")
            transaction.execute("DELETE FROM accounts WHERE id = 'a'")

        schema = [
            "CREATE TABLE accounts (id TEXT PRIMARY KEY)",
            """CREATE TABLE ledger (account TEXT COLLATE NOCASE
                REFERENCES accounts DEFERRABLE INITIALLY DEFERRED)""",
            "INSERT INTO accounts VALUES ('a')",
        ]
        self.open_consumer(schema, apply=apply, max_delivery_count=1)
        sender = self.open_sender()
        sender.connect("agg", [self.address]).send(b"x", tag=1)
        (completion,) = self.take_completions(sender)
        self.assertEqual(completion.outcome, Outcome.DELIVERED)

    def test_foreign_key_is_enforced_by_default(self) -> None:
        self.check_missing_account("REFERENCES accounts")

    def test_deferred_foreign_key_is_enforced(self) -> None:
        self.check_missing_account("REFERENCES accounts DEFERRABLE INITIALLY DEFERRED")

    def test_pragmas_that_hold_are_accepted(self) -> None:
        pragmas = ["foreign_keys = ON", "defer_foreign_keys = 1", "journal_mode = WAL"]
        self.check_missing_account("REFERENCES accounts", *(f"PRAGMA {p}" for p in pragmas))

    def test_ending_the_deferral_forgets_no_violation(self) -> None:
        self.check_missing_account(
            "REFERENCES accounts",
            "PRAGMA defer_foreign_keys = ON",
            last_statement="PRAGMA defer_foreign_keys = OFF",
        )

    def test_schema_enforces_foreign_keys(self) -> None:
        statements = [
            "CREATE TABLE ledger (a REFERENCES accounts)",
            "INSERT INTO ledger VALUES (3)",
        ]
        with self.assertRaisesRegex(pullwire.Error, "FOREIGN KEY"):
            self.open_consumer(ACCOUNT_SCHEMA + statements)

    def create_ledger(self, constraint: str, *statements: str) -> None:
        """Like earlier releases, it enforces no foreign key. Account 3 does not exist."""
        with contextlib.closing(sqlite3.connect(self.directory / "ledger.db")) as database:
            table = f"CREATE TABLE ledger (account REFERENCES accounts {constraint})"
            rows = "INSERT INTO ledger VALUES (1), (2), (3)"
            database.executescript(";".join([*ACCOUNT_SCHEMA, table, rows, *statements]))

    def test_schema_runs_no_action_and_adds_no_violation(self) -> None:
        self.create_ledger(
            "ON DELETE CASCADE", "CREATE TABLE unkeyed (a REFERENCES ledger (account))"
        )
        rebuild = [
            "PRAGMA foreign_keys = OFF",
            "CREATE TABLE new_accounts (id INTEGER PRIMARY KEY)",
            "INSERT INTO new_accounts SELECT id FROM accounts",
            "DROP TABLE accounts",
            "ALTER TABLE new_accounts RENAME TO accounts",
        ]
        for schema in [
            ["INSERT OR REPLACE INTO accounts VALUES (1)"],
            ["DELETE FROM accounts", ACCOUNT_SCHEMA[1]],
            ["CREATE VIRTUAL TABLE names USING fts5(name)"],
            rebuild,
        ]:
            self.open_consumer(schema).close(TIMEOUT)
            self.assertEqual(self.read_column("SELECT account FROM ledger"), [1, 2, 3])
        for statement in ["DROP TABLE accounts", "DELETE FROM accounts WHERE id = 1"]:
            with self.assertRaisesRegex(pullwire.Error, "violations from 1 to"):
                self.open_consumer([statement])
        self.assertEqual(self.read_column("SELECT account FROM ledger"), [1, 2, 3])
        self.assertEqual(self.read_column("SELECT id FROM accounts"), [0, 1, 2, 4, 5])

    def test_schema_runs_beside_tables_with_custom_collations_and_functions(self) -> None:
        self.create_ledger("")
        with contextlib.closing(sqlite3.connect(self.directory / "ledger.db")) as database:
            database.create_collation("by_length", lambda left, right: len(left) - len(right))
            database.create_function("fold_case", 1, str.casefold, deterministic=True)
            database.executescript(
                "CREATE TABLE users (name COLLATE by_length UNIQUE, login UNIQUE);"
                "CREATE TABLE notes (name REFERENCES users (name));"
                "CREATE TABLE sessions (text, login AS (fold_case(text)) REFERENCES users (login))"
            )
        self.open_consumer(["INSERT INTO accounts VALUES (6)"]).close(TIMEOUT)
        with self.assertRaisesRegex(pullwire.Error, "violations from 1 to 2"):
            self.open_consumer(["DELETE FROM accounts WHERE id = 1"])
        self.assertEqual(self.read_column("SELECT id FROM accounts"), [0, 1, 2, 4, 5, 6])

    def test_schema_checks_the_other_keys_of_a_table_with_a_custom_collation(self) -> None:
        with contextlib.closing(sqlite3.connect(self.directory / "ledger.db")) as database:
            database.create_collation("by_length", lambda left, right: len(left) - len(right))
            database.executescript(
                "CREATE TABLE users (name COLLATE by_length UNIQUE);"
                "CREATE TABLE books (year INTEGER, code COLLATE NOCASE, PRIMARY KEY (code, year));"
                "CREATE TABLE pages (id INTEGER PRIMARY KEY);"
                'CREATE TABLE "my ""notes" (name REFERENCES users (name), code, year TEXT,'
                " page COLLATE by_length REFERENCES pages (id),"
                " FOREIGN KEY (code, year) REFERENCES books);"
                'CREATE INDEX notes_by_page ON "my ""notes" (page);'
                "INSERT INTO books VALUES (2000, 'A'), (2001, 'A');"
                "INSERT INTO pages VALUES (1), (2);"
                """INSERT INTO "my ""notes" VALUES ('x', 'a', '2000', 1), ('x', NULL, 1, NULL)"""
            )
        unused = ["DELETE FROM books WHERE year = 2001", "DELETE FROM pages WHERE id = 2"]
        self.open_consumer(unused).close(TIMEOUT)
        for statement in ["DELETE FROM books", "DELETE FROM pages", "DROP TABLE pages"]:
            with self.assertRaisesRegex(pullwire.Error, "violations from 0 to 1"):
                self.open_consumer([statement])

    def run_in_apply(self, *statements: str) -> list[str]:
        """Returns the errors. After the first one, `apply` does nothing."""
        errors: list[str] = []

        def apply(transaction: sql.Transaction, messages: list[sql.BatchMessage]) -> None:
            for statement in () if errors else statements:
                transaction.execute(statement)

        consumer = self.open_consumer(
            [], apply=apply, max_delivery_count=1, on_failure=lambda _, e: errors.append(str(e))
        )
        sender = self.open_sender()
        sender.connect("agg", [self.address]).send(b"x")
        self.assertEqual(self.take_completions(sender)[0].outcome, Outcome.DELIVERED)
        self.close_endpoint(sender)
        consumer.close(TIMEOUT)
        return errors

    def check_implicit_deletions(self, action: str) -> None:
        self.create_ledger(
            f"ON DELETE {action}",
            "CREATE TABLE requests (id)",
            "CREATE TRIGGER seed AFTER INSERT ON requests BEGIN"
            " REPLACE INTO accounts VALUES (NEW.id); END",
            "CREATE VIRTUAL TABLE history USING fts5(account)",
            "CREATE TRIGGER archive AFTER DELETE ON ledger BEGIN"
            " INSERT INTO history VALUES (OLD.account); END",
        )
        for statement in [
            "INSERT OR REPLACE INTO accounts VALUES (5), (1), (9)",
            "UPDATE OR REPLACE accounts SET id = 1 WHERE id = 5",
            "INSERT INTO requests VALUES (1)",
            "DROP TABLE accounts",
        ]:
            with self.subTest(statement):
                self.assertRegex("".join(self.run_in_apply(statement)), "would change the rows of")
                self.assertEqual(self.read_column("SELECT account FROM ledger"), [1, 2, 3])

    def test_only_a_delete_cascades_in_apply(self) -> None:
        self.check_implicit_deletions("CASCADE")

    def test_only_a_delete_sets_null_in_apply(self) -> None:
        self.check_implicit_deletions("SET NULL")

    def test_apply_runs_the_actions_that_it_asks_for(self) -> None:
        self.create_ledger(
            "ON DELETE CASCADE ON UPDATE CASCADE",
            "CREATE TABLE totals (count); INSERT INTO totals VALUES (0)",
            "CREATE TRIGGER count_deletion AFTER DELETE ON accounts BEGIN"
            " UPDATE totals SET count = count + 1; END",
        )
        errors = self.run_in_apply(
            "PRAGMA recursive_triggers = ON",
            "INSERT OR REPLACE INTO accounts VALUES (4), (5)",
            "DELETE FROM accounts WHERE id = 1",
            "INSERT INTO accounts VALUES (2) ON CONFLICT DO UPDATE SET id = 7",
        )
        self.assertEqual(errors, [])
        self.assertEqual(self.read_column("SELECT account FROM ledger"), [7, 3])
        self.assertEqual(self.read_column("SELECT count FROM totals"), [3])

    def test_schema_refuses_pragmas_without_an_effect(self) -> None:
        for name, value in [
            ("foreign_key", "ON"),
            ("journal_mode", "DELETE"),
            ("page_size", "8192"),
            ("auto_vacuum", "FULL"),
            ("Recursive_Triggers", "ON"),
        ]:
            with self.subTest(name), self.assertRaisesRegex(pullwire.Error, f"PRAGMA {name} "):
                self.open_consumer([f"PRAGMA {name} = {value}"])
        self.open_consumer(["PRAGMA user_version = 7", "PRAGMA table_info(pullwire_rows)"])
        self.assertEqual(self.read_column("PRAGMA user_version"), [7])

    def test_refused_pragma_in_apply_rejects_no_message(self) -> None:
        errors: list[str] = []

        def apply(transaction: sql.Transaction, messages: list[sql.BatchMessage]) -> None:
            transaction.execute("PRAGMA recursive_triggers = ON")
            if len(errors) < 4:
                transaction.execute("PRAGMA foreign_keys = OFF")

        self.open_consumer([], apply=apply, on_failure=lambda _, error: errors.append(str(error)))
        sender = self.open_sender()
        sender.connect("agg", [self.address]).send(b"x")
        self.assertEqual(self.take_completions(sender)[0].outcome, Outcome.DELIVERED)
        self.assertIn("PRAGMA foreign_keys is always ON", errors[3])
