"""The procedures of docs/replay.md, with PostgreSQL, an asynchronous replica and the examples."""

import os
from dataclasses import dataclass

from command_case import BIN_DIRECTORY, CommandCase, Process, Record, parse_records, wait_until
from manual_case import read_code_blocks
from postgres_server import HOST, PORT, Server

# The gateway's key is the batch number modulo this.
KEY_COUNT = 100
BATCH_RATE = 300
# The aggregator's table, with a column for the order.
LEDGER_SCHEMA = """CREATE TABLE ledger (
    sender_name TEXT, batch_number BIGINT, payload BYTEA, submission_count BIGINT DEFAULT 1,
    row_index BIGSERIAL, PRIMARY KEY (sender_name, batch_number))"""
DATABASE = f"host={HOST},{HOST} port={PORT},{PORT + 1} user=test dbname=postgres"


def read_commands(heading: str) -> list[str]:
    return read_code_blocks("docs/replay.md", heading)


@dataclass
class Site:
    server: Server
    member_name: str
    member_address: str
    aggregator: Process | None = None

    def read_batch_numbers(self, sender_name: str) -> list[int]:
        """Returns them in the order of their insertion, and once for each submission."""
        rows = self.server.query_rows(
            f"""SELECT batch_number FROM ledger, generate_series(1, submission_count)
                WHERE sender_name = '{sender_name}' ORDER BY row_index"""
        )
        return [int(row[0]) for row in rows]


class ReplayCase(CommandCase):
    """Starts with two gateways that send, and with the primary at the first of two sites."""

    def setUp(self) -> None:
        super().setUp()
        self.run_command("cert", "issue", "agg-a", "agg-b")
        self.primary = Site(self.enterContext(Server(PORT)), "agg-a", f"{HOST}:7501")
        self.replica = Site(self.enterContext(Server(PORT + 1)), "agg-b", f"{HOST}:7502")
        self.primary.server.create_cluster()
        self.primary.server.start()
        self.primary.server.query_rows(LEDGER_SCHEMA)
        self.start_aggregator(self.primary)
        self.replica.server.run_program("mkdir", "data")
        self.rebuild_replica()
        self.gateway_runs: dict[str, list[Process]] = {"gw1": [], "gw2": []}
        for name in self.gateway_runs:
            self.start_gateway(name)
        promote, check = read_commands("Setting up")
        self.run_manual_command(promote)
        wait_until(lambda: self.list_retaining_gateways(check) == ["gw1", "gw2"])

    def list_retaining_gateways(self, command: str) -> list[str]:
        lines = self.run_manual_command(command).splitlines()
        return sorted(line.split()[0] for line in lines if " 60 min    complete " in line)

    def list_variables(self) -> list[str]:
        return [
            f"PATH={BIN_DIRECTORY}:{os.environ['PATH']}",
            f"DATABASE={DATABASE}",
            f"SITE_B={self.replica.server.url}",
        ]

    def run_manual_command(self, command: str, status: int = 0) -> str:
        arguments = ["env", "-u", "LD_PRELOAD", *self.list_variables(), "sh", "-ec", command]
        return self.run_program(*arguments, status=status).stdout

    def start_aggregator(self, site: Site) -> None:
        site.aggregator = self.start_program(
            BIN_DIRECTORY / "postgres_aggregator",
            *self.list_pem_files(site.member_name),
            *(site.member_address, DATABASE, site.member_address),
        )
        site.aggregator.wait_for_output(site.aggregator.read_output)

    def start_gateway(self, name: str, batch_count: int = 10**9) -> Process:
        arguments = [
            *self.list_pem_files(name),
            f"outbox-{name}",
            str(batch_count),
            str(BATCH_RATE),
        ]
        for site in (self.primary, self.replica):
            arguments += [site.member_name, site.member_address]
        program = ["env", "RETENTION_SECONDS=3600", BIN_DIRECTORY / "group_gateway"]
        process = self.start_program(*program, *arguments)
        self.gateway_runs[name].append(process)
        return process

    def read_delivered_numbers(self, name: str) -> set[int]:
        text = "".join(process.read_output() for process in self.gateway_runs[name])
        lines = [line.split() for line in text.splitlines(keepends=True) if line.endswith("\n")]
        self.assertLessEqual({outcome for _, outcome in lines}, {"delivered"})
        return {int(number) for number, _ in lines}

    def wait_for_deliveries(self, name: str, count: int) -> None:
        expected_count = len(self.read_delivered_numbers(name)) + count
        wait_until(lambda: len(self.read_delivered_numbers(name)) >= expected_count)

    def rebuild_replica(self) -> None:
        (command,) = read_commands("Failing back")
        source = f"SITE_B={self.primary.server.url}"
        self.replica.server.run_program("env", source, "sh", "-ec", command)
        self.replica.server.start()
        self.start_aggregator(self.replica)

    def lose_primary_site(self) -> dict[str, set[int]]:
        """Returns the delivered batches that the replica lacks: two or more of each key."""
        replica = self.replica.server
        ((position,),) = self.primary.server.query_rows("SELECT pg_current_wal_flush_lsn()")
        has_caught_up = f"SELECT 1 WHERE pg_last_wal_replay_lsn() >= '{position}'"
        wait_until(lambda: replica.query_rows(has_caught_up))
        replica.query_rows("ALTER SYSTEM SET primary_conninfo = ''")
        replica.query_rows("SELECT pg_reload_conf()")
        wait_until(lambda: not replica.query_rows("SELECT 1 FROM pg_stat_wal_receiver"))
        for name in self.gateway_runs:
            wait_until(lambda: len(self.find_missing_numbers(name)) > 3 * KEY_COUNT)
        assert self.primary.aggregator
        self.primary.aggregator.kill()
        self.primary.server.kill()
        return {name: self.find_missing_numbers(name) for name in self.gateway_runs}

    def find_missing_numbers(self, name: str) -> set[int]:
        return self.read_delivered_numbers(name) - set(self.replica.read_batch_numbers(name))

    def exchange_sites(self) -> None:
        self.primary, self.replica = self.replica, self.primary

    def fail_over(self) -> None:
        missing_numbers = self.lose_primary_site()
        for command in read_commands("Failing over"):
            self.run_manual_command(command)
        self.exchange_sites()
        self.check_replay_is_complete(missing_numbers)

    def check_replay_is_complete(self, missing_numbers: dict[str, set[int]]) -> None:
        for name, numbers in missing_numbers.items():
            self.assertEqual(numbers - set(self.primary.read_batch_numbers(name)), set())
        self.assertEqual(self.list_losses(), [])

    def list_losses(self) -> list[Record]:
        return parse_records(self.run_command("store", "losses", "--json", DATABASE).stdout)

    def finish_gateway(self, name: str) -> set[int]:
        """Sends a batch of each key, drains the outbox, and returns all delivered batches."""
        self.wait_for_deliveries(name, KEY_COUNT)
        self.gateway_runs[name][-1].kill()
        process = self.start_gateway(name, batch_count=1)
        self.assertEqual(process.wait_for_exit(), 0, process.read_errors())
        numbers = self.read_delivered_numbers(name)
        self.assertEqual(numbers, set(range(1, len(numbers) + 1)))
        return numbers

    def check_ledger(self, name: str, expected_numbers: set[int]) -> None:
        """Each of them is in the primary once, and in the order of its key."""
        self.assertEqual(
            sorted(self.primary.read_batch_numbers(name), key=lambda number: number % KEY_COUNT),
            sorted(expected_numbers, key=lambda number: (number % KEY_COUNT, number)),
        )

    def check_nothing_is_lost(self) -> None:
        for name in self.gateway_runs:
            self.check_ledger(name, self.finish_gateway(name))


class ProcedureTest(ReplayCase):
    def test_failover_and_failback_lose_nothing(self) -> None:
        self.fail_over()
        self.rebuild_replica()
        self.fail_over()
        self.check_nothing_is_lost()

    def test_offline_gateway_is_listed_and_replays_when_it_returns(self) -> None:
        missing_numbers = self.lose_primary_site()
        self.gateway_runs["gw2"][-1].kill()
        promote_replica, promote_store, wait, _ = read_commands("Failing over")
        self.run_manual_command(promote_replica + promote_store)
        self.exchange_sites()

        def list_incomplete_gateways() -> list[str]:
            table = self.run_manual_command(wait.replace("1min", "0s"), status=1)
            self.assertRegex(table, r"\ngw2 .* not started ")
            return [line.split()[0] for line in table.splitlines()[1:]]

        wait_until(lambda: list_incomplete_gateways() == ["gw2"])
        self.start_gateway("gw2")
        self.run_manual_command(wait)
        self.check_replay_is_complete(missing_numbers)
        self.check_nothing_is_lost()

    def test_callback_starts_the_replay_only_for_a_new_primary(self) -> None:
        (script,) = read_commands("Automatic failover")
        path = self.write_file("pullwire-promote", script.encode())
        path.chmod(0o755)
        missing_numbers = self.lose_primary_site()
        callback = ["env", *self.list_variables(), str(path), "on_role_change"]
        self.run_program(*callback, "replica", "ledger")
        process = self.start_program(*callback, "primary", "ledger")
        process.wait_for_error("error")
        promote_replica, _, wait, _ = read_commands("Failing over")
        self.run_manual_command(promote_replica)
        self.assertEqual(process.wait_for_exit(), 0)
        self.run_manual_command(wait)
        self.exchange_sites()
        self.check_replay_is_complete(missing_numbers)
        self.check_nothing_is_lost()

    def test_gateway_uses_a_superseded_store_only_after_a_reset(self) -> None:
        self.lose_primary_site()
        for command in read_commands("Failing over"):
            self.run_manual_command(command)
        self.wait_for_deliveries("gw1", KEY_COUNT)
        for runs in self.gateway_runs.values():
            runs[-1].kill()
        self.replica.server.kill()
        self.primary.server.start()
        self.start_aggregator(self.primary)
        refused = self.start_gateway("gw1")
        refused.wait_for_error("store_superseded")
        (reset,) = read_commands("After a false or abandoned promotion")
        self.run_manual_command(f"OUTBOX=outbox-gw1; {reset}", status=1)
        refused.kill()
        self.run_manual_command(f"OUTBOX=pki; {reset}", status=2)
        self.run_manual_command(f"OUTBOX=outbox-gw1; {reset}")
        self.start_gateway("gw1")
        self.check_ledger("gw1", self.finish_gateway("gw1"))

    def test_discarded_batches_are_reported_and_not_replayed(self) -> None:
        missing_numbers = self.lose_primary_site()
        promote_replica, promote_store, wait, _ = read_commands("Failing over")
        (discard,) = read_commands("Restoring a backup on purpose")
        self.run_manual_command(promote_replica + discard + wait)
        # A later replay must not undo the discard.
        self.run_manual_command(promote_store + wait)
        self.exchange_sites()
        losses = self.list_losses()
        for name in self.gateway_runs:
            delivered_numbers = self.finish_gateway(name)
            lost_numbers = delivered_numbers - set(self.primary.read_batch_numbers(name))
            self.assertLessEqual(missing_numbers[name], lost_numbers)
            self.check_ledger(name, delivered_numbers - lost_numbers)
            counts = [loss["end"] - loss["begin"] for loss in losses if loss["sender"] == name]
            self.assertEqual(sum(counts), len(lost_numbers))
        (acknowledge,) = read_commands("What is reported")
        self.run_manual_command(acknowledge)
        self.assertEqual(self.list_losses(), [])
