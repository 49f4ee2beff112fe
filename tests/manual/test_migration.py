"""The samples of docs/migrating-from-tcp.md, and its steps after a lost disk."""

import shutil
from pathlib import Path

from command_case import BIN_DIRECTORY, CommandCase
from manual_case import read_code_blocks

PROGRAM = BIN_DIRECTORY / "migration_samples"


class MigrationTest(CommandCase):
    def setUp(self) -> None:
        super().setUp()
        self.run_command("cert", "issue", "agg.example")
        self.start_program(PROGRAM, "aggregator", *self.list_pem_files("agg.example"), self.address)

    def send_batches(self, batches: dict[int, str]) -> dict[int, str]:
        """Adds `batches` to the records, and returns all results."""
        with (self.directory / "batches").open("a") as file:
            file.writelines(f"{number} {payload}\n" for number, payload in batches.items())
        self.run_program(PROGRAM, "gateway", *self.list_pem_files("gw1"), self.address)
        return {int(number): result for number, result in self.read_rows("results")}

    def read_rows(self, name: str) -> list[list[str]]:
        return [line.split() for line in (self.directory / name).read_text().splitlines()]

    def list_booked_payloads(self) -> list[str]:
        return [row[2] for row in self.read_rows("ledger") if row[3] == "booked"]

    def lose_disk(self, *names: str) -> None:
        shutil.rmtree(self.directory / "outbox")
        for name in names:
            (self.directory / name).unlink()

    def test_program_has_the_samples_as_written(self) -> None:
        source = "".join(Path(__file__).with_name("migration_samples.cpp").read_text().split())
        for heading in ("1. The gateway", "2. The aggregator"):
            (sample,) = read_code_blocks("docs/migrating-from-tcp.md", heading, "cpp")
            self.assertIn("".join(sample.split()), source)

    def test_resubmitted_batches_keep_their_decisions(self) -> None:
        no_funds = self.write_file("no_funds", b"")
        self.send_batches({1: "a"})
        no_funds.unlink()
        results = self.send_batches({2: "b"})
        self.assertEqual(results, {1: "delivered:refused", 2: "delivered:booked"})
        self.lose_disk("results")
        self.assertEqual(self.send_batches({3: "c"}), results | {3: "delivered:booked"})
        self.assertEqual(self.list_booked_payloads(), ["b", "c"])

    def test_new_batch_is_delivered_only_if_it_is_booked(self) -> None:
        self.send_batches({1: "a", 2: "b"})
        self.lose_disk("batches", "results")
        self.assertEqual(self.send_batches({1: "c"}), {1: "rejected:"})
        number = max(int(row[1]) for row in self.read_rows("ledger")) + 1_000_000_000
        self.assertEqual(self.send_batches({number: "c"})[number], "delivered:booked")
        self.assertEqual(self.list_booked_payloads(), ["a", "b", "c"])
