"""SIGHUP, `pullwire reload` and the systemd units."""

import os
import re
import signal
from pathlib import Path

from command_case import COMMAND, SOURCE_DIRECTORY, CommandCase, Process, wait_until


class ReloadTest(CommandCase):
    def setUp(self) -> None:
        super().setUp()
        self.write_file("a.toml", b'[receive]\nallow = ["gw1"]\n')
        self.receiver = self.start_receiver("--directory=inbox", "--config=a.toml")
        self.write_file("x", b"x")

    def reload_with(self, text: str, status: int = 0, process: Process | None = None) -> str:
        self.write_file("b.toml" if process else "a.toml", text.encode())
        pid = (process or self.receiver).child.pid
        return self.run_command("reload", str(pid), status=status).stderr

    def test_reload_does_not_end_a_process_that_is_starting(self) -> None:
        self.assertEqual(self.receiver.stop(), 0)
        os.mkfifo(self.directory / "b.toml")
        options = ["--credentials=pki/agg", f"--listen={self.address}", "--directory=inbox"]
        receiver = self.start_program(COMMAND, "receive", "--config=b.toml", *options)
        with open(self.directory / "b.toml", "wb"):
            pid = str(receiver.child.pid)
            errors = self.run_command("reload", "--timeout=100ms", pid, status=1).stderr
            self.assertIn("has not answered", errors)
            reload = self.start_program(COMMAND, "reload", "--timeout=50s", pid)
            self.write_file("empty", b"").rename(self.directory / "b.toml")
        self.assertEqual(reload.wait_for_exit(), 0)
        self.assertEqual(receiver.stop(), 0)

    def test_signal_applies_allow(self) -> None:
        self.send_files("x", name="gw2", status=1)
        self.write_file("a.toml", b'[receive]\nallow = ["gw2"]\n')
        self.receiver.child.send_signal(signal.SIGHUP)
        self.receiver.wait_for_record("reloaded")
        self.send_files("x", name="gw2")
        self.send_files("x", status=1)

    def test_sender_that_is_no_longer_allowed_gets_no_further_file_taken(self) -> None:
        self.receiver.stop()
        script = "echo >> runs; until test -e ready; do sleep 0.02; done"
        self.receiver = self.start_receiver("--config=a.toml", "--", "sh", "-c", script)
        self.addCleanup(self.write_file, "ready", b"")
        sender = self.start_sender(*(self.write_file(str(index), b"x") for index in range(20)))
        wait_until((self.directory / "runs").exists)
        self.reload_with('[receive]\nallow = ["gw2"]')
        self.write_file("ready", b"")
        self.assertEqual(sender.wait_for_exit(), 1)
        self.assertEqual(self.receiver.stop(), 0)
        self.assertEqual((self.directory / "runs").read_text(), "\n")

    def test_policy_is_applied_and_removed(self) -> None:
        self.reload_with("[receive.senders.gw1]\npaused = true")
        self.send_files("x", "--timeout=500ms", status=1)
        self.reload_with("[receive]\noverwrite = true")
        self.send_files("x")
        self.send_files("-", "--name=x", stdin="other")

    def test_setting_that_needs_a_restart_is_named(self) -> None:
        errors = self.reload_with("[receive]\njobs = 2\nio_threads = 1", status=1)
        self.assertIn("restart applies the change of jobs, io_threads", errors)
        self.send_files("x", name="gw2")

    def test_link_rate_can_be_set_and_removed(self) -> None:
        self.assertIn("link_rate", self.reload_with('[receive]\nlink_rate = "8 bit"', status=1))
        self.reload_with('[receive]\nlink_rate = "1 Gbit"')
        self.reload_with("")

    def test_failed_reload_is_reported_and_changes_nothing(self) -> None:
        self.assertIn("a.toml:2", self.reload_with("[receive]\nalow = []", status=1))
        text = "[receive.senders.gw1]\npaused = true\n[receive.senders.gw2]\nweight = 0"
        self.assertIn("weight", self.reload_with(text, status=1))
        self.write_file("pki/agg/certificate.pem", b"")
        self.assertIn("certificate.pem", self.reload_with("", status=1))
        self.send_files("x", "--timeout=20s")
        self.send_files("x", name="gw2", status=1)

    def test_sender_applies_paths_and_uplinks(self) -> None:
        first, second = self.write_file("first/a", b"a"), self.write_file("second/b", b"b")
        self.write_file("b.toml", b'[send]\npaths = ["first"]\nuplink = ["absent0"]')
        sender = self.start_sender("--watch", "--remove", "-cb.toml", "--metrics=127.0.0.1:0")
        sender.wait_for_record("metrics")
        self.reload_with('[send]\npaths = ["first", "second"]', process=sender)
        wait_until(lambda: not first.exists() and not second.exists())
        text = '[send]\npaths = ["first"]\nraw = true'
        self.assertIn("raw", self.reload_with(text, status=1, process=sender))

    def test_units_never_give_up_and_wait_for_a_reload(self) -> None:
        for name in ("send", "receive"):
            unit = SOURCE_DIRECTORY / f"tools/systemd/pullwire-{name}.service"
            unit_section, service_section = unit.read_text().split("[Service]")
            self.assertIn("\nStartLimitIntervalSec=0\n", unit_section)
            self.assertIn("\nExecReload=/usr/bin/pullwire reload $MAINPID\n", service_section)

    def test_units_can_write_the_directories_of_the_example_files(self) -> None:
        directory = SOURCE_DIRECTORY / "tools/systemd"
        for command, role in (("send", "gateway"), ("receive", "aggregator")):
            unit = (directory / f"pullwire-{command}.service").read_text()
            [names] = re.findall(r"^StateDirectory=(.*)$", unit, re.MULTILINE)
            paths = re.findall(r'"/var/lib/(.*?)"', (directory / f"{role}.toml").read_text())
            self.assertTrue(paths)
            for path in paths:
                self.assertTrue(any(map(Path(path).is_relative_to, names.split())), path)

    def test_version_names_the_wire_version(self) -> None:
        self.assertRegex(
            self.run_command("--version").stdout, r"^pullwire \S+ \(wire version \d+\)"
        )


class SimultaneousReloadTest(CommandCase):
    def test_simultaneous_reloads_are_each_answered(self) -> None:
        receiver = self.start_receiver("--directory=inbox").child
        receiver.send_signal(signal.SIGSTOP)
        arguments = [COMMAND, "reload", "--timeout=50s", str(receiver.pid)]
        reloads = [self.start_program(*arguments) for _ in range(3)]
        # Each sleeps while it waits for its answer or its turn.
        for process in reloads:
            wait_until(lambda: "State:\tS" in Path(f"/proc/{process.child.pid}/status").read_text())
        receiver.send_signal(signal.SIGCONT)
        self.assertEqual([process.wait_for_exit() for process in reloads], [0] * 3)
