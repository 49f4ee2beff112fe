"""`pullwire cluster`."""

import os
import shutil
import signal
import socket
import stat
from pathlib import Path

from command_case import COMMAND, TIMEOUT, CommandCase, Process, Record, wait_until


def has_ended(pid: int) -> bool:
    """An orphan stays a zombie where the first process reaps none."""
    try:
        status = Path(f"/proc/{pid}/status").read_text()
        return "State:\tZ" in status and "Threads:\t1\n" in status
    except (FileNotFoundError, ProcessLookupError):
        return True


class ClusterTest(CommandCase):
    def setUp(self) -> None:
        super().setUp()
        self.command: list[str | Path] = [COMMAND]

    def start_cluster(self, *arguments: str) -> tuple[Process, Record]:
        options = ["--json", f"--listen={self.address}", *arguments]
        cluster = self.start_program(*self.command, "cluster", *options)
        self.addCleanup(cluster.stop)
        return cluster, cluster.wait_for_record("ready")

    def send_text(self, text: str, configuration: str = "cluster/gw1.toml") -> None:
        self.run_program(*self.command, "send", "--config", configuration, "-", stdin=text)

    def list_rows(self, columns: str) -> list[str]:
        uri = (self.directory / "cluster/database.uri").read_text().strip()
        query = f"SELECT {columns} FROM messages ORDER BY id"
        return self.run_program("psql", "-XAtc", query, uri).stdout.splitlines()

    def list_process_ids(self, ready: Record) -> list[int]:
        server_pid = (self.directory / "cluster/postgres/postmaster.pid").read_text().split()[0]
        return [int(server_pid), *(member["pid"] for member in ready["members"])]

    def run_twice_with_interrupts(self) -> None:
        for text in ("first", "second"):
            cluster, ready = self.start_cluster("--gateways=2")
            process_ids = self.list_process_ids(ready)
            self.send_text(text, "cluster/gw2.toml")
            rows = self.list_rows("sender_name, redelivered, encode(payload, 'escape')")
            members = self.run_command("group", "list", "--database", ready["database"]).stdout
            self.assertEqual(members.count(" active "), 3)
            cluster.child.send_signal(signal.SIGINT)
            self.assertEqual(cluster.child.wait(TIMEOUT), 0)
            self.assertEqual([pid for pid in process_ids if not has_ended(pid)], [])
            log = (self.directory / "cluster/postgres.log").read_text()
            self.assertTrue(log.endswith("database system is shut down\n"), log)
        self.assertEqual(
            [row.split("|")[::2] for row in rows],
            [["gw2.example", "first"], ["gw2.example", "second"]],
        )

    def test_interrupt_stops_everything_and_keeps_the_rows(self) -> None:
        # If this is root, the server's user cannot search the directory.
        self.assertEqual(stat.S_IMODE(self.directory.stat().st_mode), 0o700)
        self.run_twice_with_interrupts()

    def test_ordinary_user_needs_only_the_program(self) -> None:
        self.command = [shutil.copy(COMMAND, self.directory)]
        if os.geteuid() == 0:
            os.chown(self.directory, 65534, 65534)
            self.command[:0] = ["setpriv", "--reuid=65534", "--regid=65534", "--clear-groups"]
        self.run_twice_with_interrupts()

    def test_group_works_without_killed_members(self) -> None:
        cluster, ready = self.start_cluster()
        self.send_text("first")
        for member in ready["members"][:2]:
            os.kill(member["pid"], signal.SIGKILL)
            cluster.wait_for_error(f"{member['name']} ended by signal 9")
        self.send_text("second")
        self.assertEqual(self.list_rows("member_name")[1:], ["agg3.example"])

    def test_interrupt_drains_a_paused_member(self) -> None:
        cluster, ready = self.start_cluster("--members=1")
        pid = ready["members"][0]["pid"]
        os.kill(pid, signal.SIGSTOP)
        wait_until(lambda: "State:\tT" in Path(f"/proc/{pid}/status").read_text())
        cluster.child.send_signal(signal.SIGINT)
        self.assertEqual(cluster.child.wait(TIMEOUT), 0)
        # The server counts the sessions of a killed member as abandoned.
        _, ready = self.start_cluster("--members=1")
        query = "SELECT sum(sessions_abandoned) FROM pg_stat_database"
        self.assertEqual(self.run_program("psql", "-XAtc", query, ready["database"]).stdout, "0\n")

    def test_kill_leaves_no_process(self) -> None:
        cluster, ready = self.start_cluster("--members=1")
        self.send_text("first")
        process_ids = self.list_process_ids(ready)
        cluster.kill()
        wait_until(lambda: all(has_ended(pid) for pid in process_ids))
        self.assertFalse((self.directory / "cluster/postgres/postmaster.pid").exists())
        self.start_cluster("--members=1")
        self.assertEqual(self.list_rows("sender_name"), ["gw1.example"])

    def test_start_follows_an_incomplete_creation_of_the_authority(self) -> None:
        # The limit admits the authority's key, but not its certificate.
        first = self.start_program(
            "prlimit", "--fsize=300", "--core=0", COMMAND, "cluster", f"--listen={self.address}"
        )
        self.assertNotEqual(first.child.wait(TIMEOUT), 0)
        self.assertEqual(len(list(self.directory.glob("cluster/*/authority_key.pem"))), 1)
        self.start_cluster("--members=1")
        self.send_text("first")

    def test_database_needs_the_private_password(self) -> None:
        _, ready = self.start_cluster("--members=1")
        password = (self.directory / "cluster/postgres.password").read_text()
        uri = ready["database"].replace(password, "wrong")
        result = self.run_program("psql", "-XAtc", "SELECT 1", uri, status=2)
        self.assertIn("password authentication failed", result.stderr)
        for name in ("postgres.password", "database.uri"):
            self.assertEqual((self.directory / "cluster" / name).stat().st_mode & 0o077, 0)

    def test_directory_or_port_in_use_is_refused(self) -> None:
        self.start_cluster("--members=1")
        arguments = ["cluster", f"--listen={self.address}"]
        result = self.run_command(*arguments, status=1)
        self.assertIn("another `pullwire cluster` is using cluster", result.stderr)
        result = self.run_command(*arguments, "--directory=other", status=1)
        self.assertIn("Address already in use", result.stderr)
        self.send_text("first")

    def test_member_that_cannot_start_stops_the_cluster(self) -> None:
        host, port = self.address.split(":")
        listener = self.enterContext(socket.socket(type=socket.SOCK_DGRAM))
        listener.bind((host, int(port) + 1))
        result = self.run_command("cluster", f"--listen={self.address}", status=1)
        self.assertIn("agg2.example did not start", result.stderr)
        self.assertFalse((self.directory / "cluster/postgres/postmaster.pid").exists())

    def test_bad_arguments_create_no_database(self) -> None:
        for argument, expected in (
            ("--members=0", "expected 1 to 32"),
            ("--listen=0.0.0.0:7400", "expected one numeric address"),
            ("--listen=127.0.0.1:65535", "a port from 2 to 65533"),
            ("--directory=pki", "pki has files and is no cluster's"),
            ("--postgres-programs=pki", "install the package postgresql"),
        ):
            self.assertIn(expected, self.run_command("cluster", argument, status=2).stderr)
        self.assertEqual(list(self.directory.glob("*/postgres*")), [])
