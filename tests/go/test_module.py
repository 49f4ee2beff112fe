"""Runs the Go tests of this directory, with the certificates and the database that they need."""

import subprocess

import postgres_server
from command_case import BIN_DIRECTORY, CommandCase


class ModuleTest(CommandCase):
    def test_go_tests_pass(self) -> None:
        self.enterContext(postgres_server.run_server())
        self.enterContext(postgres_server.run_pooler())
        command = [BIN_DIRECTORY / "go_tests", "-test.parallel=8", "-test.timeout=280s"]
        environment = [
            f"DATABASE_URL={postgres_server.URL}",
            f"POOLER_URL={postgres_server.POOLER_URL}",
        ]
        subprocess.run(["env", *environment, *command], cwd=self.directory, check=True)
