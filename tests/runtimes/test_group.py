"""The Go and Java examples as one group on PostgreSQL, through kills of both ends."""

from collections import defaultdict

import postgres_server
from command_case import CommandCase, Process, wait_until
from example_programs import make_command

LANGUAGES = ("go", "java")
ACCOUNT_COUNT = 16
LINES_PER_STEP = 80
PORTS = {"go": 7500, "java": 7501}
# The commits then take most of the time, so that a kill is likely to interrupt one.
SLOW_COMMITS = """
    CREATE FUNCTION delay_commit() RETURNS trigger LANGUAGE plpgsql
    AS 'BEGIN PERFORM pg_sleep(0.002); RETURN NULL; END';
    CREATE CONSTRAINT TRIGGER delay_commit AFTER INSERT ON ledger INITIALLY DEFERRED
    FOR EACH ROW EXECUTE FUNCTION delay_commit()"""


def make_payload(tag: int) -> str:
    return f"{tag % ACCOUNT_COUNT} payment {tag}"


def make_lines(first_tag: int, last_tag: int) -> bytes:
    return "".join(f"{make_payload(tag)}\n" for tag in range(first_tag, last_tag + 1)).encode()


def count_rows() -> int:
    return int(postgres_server.query_rows("SELECT count(*) FROM ledger")[0][0])


class GroupTest(CommandCase):
    def setUp(self) -> None:
        super().setUp()
        self.enterContext(postgres_server.run_server())
        names = [f"{language}-{role}" for language in LANGUAGES for role in ("gw", "agg")]
        self.run_command("cert", "issue", *names)
        self.line_count = 0
        self.aggregators: dict[str, Process] = {}
        # Each start of each gateway.
        self.gateways: dict[str, list[Process]] = defaultdict(list)

    def start_aggregator(self, language: str) -> None:
        url = postgres_server.URL if language == "go" else postgres_server.JDBC_URL
        arguments = [f"pki/{language}-agg", f"{postgres_server.HOST}:{PORTS[language]}", url]
        command = make_command(language, "aggregator")
        self.aggregators[language] = self.start_program(*command, *arguments)

    def start_gateway(self, language: str) -> None:
        seeds = [f"{name}-agg={postgres_server.HOST}:{port}" for name, port in PORTS.items()]
        arguments = [f"pki/{language}-gw", f"{language}-outbox", *seeds]
        gateway = self.start_program(*make_command(language, "gateway"), *arguments)
        gateway.write_input(make_lines(1, self.line_count))
        self.gateways[language].append(gateway)

    def write_lines(self) -> None:
        content = make_lines(self.line_count + 1, self.line_count + LINES_PER_STEP)
        self.line_count += LINES_PER_STEP
        for starts in self.gateways.values():
            starts[-1].write_input(content)

    def wait_for_rows(self, row_count: int) -> None:
        def has_rows() -> bool:
            for process in (*self.aggregators.values(), *(s[-1] for s in self.gateways.values())):
                self.assertIsNone(process.child.poll(), process.read_errors())
            return count_rows() >= row_count

        wait_until(has_rows)

    def start_traffic(self) -> None:
        """Returns once the first of some new lines is in the ledger."""
        row_count = len(LANGUAGES) * self.line_count
        self.wait_for_rows(row_count)
        self.write_lines()
        self.wait_for_rows(row_count + 1)

    def check_ledger(self, language: str) -> None:
        rows = postgres_server.query_rows(
            f"""SELECT tag, convert_from(payload, 'UTF8') FROM ledger
                WHERE sender = '{language}-gw' ORDER BY tag % {ACCOUNT_COUNT}, position"""
        )
        tags = sorted(range(1, self.line_count + 1), key=lambda tag: tag % ACCOUNT_COUNT)
        # The rows of each account, in the order of their insertion.
        self.assertEqual(rows, [[str(tag), make_payload(tag)] for tag in tags])
        outcomes = "".join(start.read_output() for start in self.gateways[language]).splitlines()
        self.assertEqual(set(outcomes), {f"{tag} delivered" for tag in tags})

    def test_each_line_is_applied_once_and_in_order(self) -> None:
        for language in LANGUAGES:
            self.start_aggregator(language)
            self.start_gateway(language)
        wait_until(lambda: postgres_server.query_rows("SELECT to_regclass('ledger')") != [[""]])
        postgres_server.query_rows(SLOW_COMMITS)
        for language in LANGUAGES * 2:
            self.start_traffic()
            self.aggregators.pop(language).kill()
            # The other language's aggregator serves both gateways alone.
            self.start_traffic()
            self.gateways[language][-1].kill()
            self.start_gateway(language)
            self.start_aggregator(language)
        for language in LANGUAGES:
            gateway = self.gateways[language][-1]
            self.assertEqual(gateway.wait_for_exit(), 0, gateway.read_errors())
            self.check_ledger(language)
        self.assertEqual(count_rows(), len(LANGUAGES) * self.line_count)
