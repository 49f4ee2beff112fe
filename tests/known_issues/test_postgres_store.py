"""Known issues of a PostgreSQL store and its consumer."""

from typing import Any

import postgres_server
import pullwire
from command_case import TIMEOUT
from endpoint_case import EndpointCase
from expected_failure import check_known_issue
from pullwire import sql


def make_url(database_name: str) -> str:
    return postgres_server.URL.replace("/postgres?", f"/{database_name}?")


class PostgresStoreTest(EndpointCase):
    def setUp(self) -> None:
        super().setUp()
        self.enterContext(postgres_server.run_server())

    def open_consumer(self, database_name: str = "postgres", **options: Any) -> sql.Consumer:
        options.setdefault("apply", lambda transaction, messages: None)
        database = sql.Postgres(make_url(database_name))
        credentials = self.load_credentials("agg")
        consumer = sql.Consumer(credentials, database=database, listen=[self.address], **options)
        self.addCleanup(consumer.close, TIMEOUT)
        return consumer

    def test_restore_after_rename_is_refused(self) -> None:
        postgres_server.query_rows("CREATE DATABASE original")
        self.open_consumer("original").close(TIMEOUT)
        postgres_server.query_rows(
            "SELECT pg_terminate_backend(pid, 30000) FROM pg_stat_activity "
            "WHERE datname = 'original'"
        )
        postgres_server.query_rows("ALTER DATABASE original RENAME TO renamed")
        self.open_consumer("renamed").close(TIMEOUT)
        programs, url = postgres_server.PROGRAM_DIRECTORY, make_url("renamed")
        self.run_program(programs / "pg_dump", "-Fc", "--file=dump", url)
        postgres_server.query_rows("DROP DATABASE renamed WITH (FORCE)")
        postgres_server.query_rows("CREATE DATABASE renamed")
        self.run_program(programs / "pg_restore", f"--dbname={url}", "dump")
        try:
            self.open_consumer("renamed")
        except pullwire.Error as error:
            self.assertIn("is a copy", str(error))
            check_known_issue(False, "the store is refused under its own name")

    def test_search_path_costs_session_for_each_batch(self) -> None:
        process_ids = set()

        def apply(transaction: sql.Transaction, messages: list[sql.BatchMessage]) -> None:
            transaction.execute("SET search_path = tenant")
            process_ids.add(transaction.query("SELECT pg_backend_pid()")[0][0])

        self.open_consumer(schema=["CREATE SCHEMA tenant"], apply=apply, worker_count=1)
        sender = self.open_sender()
        connection = sender.connect("agg", [self.address])
        for _ in range(3):
            connection.send(b"x")
            self.take_completions(sender)
        check_known_issue(len(process_ids) == 1, f"{len(process_ids)} sessions for 3 batches")
