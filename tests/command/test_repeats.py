"""A file keeps its identity across restarts of either end, and a repeat is flagged."""

import os
import shutil
import signal
from pathlib import Path

from command_case import (
    COMMAND,
    TIMEOUT,
    CommandCase,
    Process,
    inject_faults,
    read_tree,
    wait_until,
)

MIB = 2**20
FIXTURES = Path(__file__).parent / "fixtures"
LOG_RUN = 'echo "$PULLWIRE_FILE_NAME $PULLWIRE_MESSAGE_ID $PULLWIRE_REDELIVERED" >> runs'
WAIT_FOR_READY = "until test -e ready; do sleep 0.02; done"


class RepeatTest(CommandCase):
    def start_logger(self, script: str = "true", prefix: list[str] | None = None) -> Process:
        arguments = ["--directory=spool", "--", "sh", "-c", f"{LOG_RUN}; {script}"]
        receiver = self.start_receiver(*arguments, prefix=prefix or [])
        self.addCleanup(self.write_file, "ready", b"")
        return receiver

    def read_runs(self) -> list[list[str]]:
        path = self.directory / "runs"
        return [line.split() for line in path.read_text().splitlines()] if path.exists() else []

    def assert_flags_of_one_file(self, expected_flags: str) -> None:
        runs = self.read_runs()
        self.assertEqual("".join(flag for _, _, flag in runs), expected_flags)
        self.assertEqual(len({file_id for _, file_id, _ in runs}), 1, runs)

    def restart_watcher_during_run(self, *options: str) -> None:
        self.start_logger(WAIT_FOR_READY)
        source = self.write_file("source/x", bytes(3 * MIB))
        sender = self.start_sender("--watch", "--remove", "source", *options)
        wait_until(self.read_runs)
        sender.kill()
        self.start_sender("--watch", "--remove", "source", *options)
        self.write_file("ready", b"")
        wait_until(lambda: not source.exists())

    def test_restarted_sender_repeats_with_the_same_id_and_a_flag(self) -> None:
        self.restart_watcher_during_run()
        self.assert_flags_of_one_file("01")

    def test_restarted_raw_sender_repeats_with_the_same_id_and_a_flag(self) -> None:
        self.restart_watcher_during_run("--raw")
        self.assert_flags_of_one_file("01")

    def test_file_in_the_outbox_is_not_sent_twice(self) -> None:
        self.restart_watcher_during_run("--outbox=out")
        self.assertEqual(len(self.read_runs()), 1)

    def test_repeat_is_flagged_after_both_ends_restart(self) -> None:
        receiver = self.start_logger()
        self.send_files(self.write_file("x", b"x"))
        receiver.kill()
        self.start_logger()
        self.send_files("x")
        self.assert_flags_of_one_file("01")

    def test_other_version_or_name_is_another_file(self) -> None:
        self.start_logger()
        path = self.write_file("x", b"1")
        self.send_files("x")
        os.link(path, self.directory / "y")
        self.send_files("y")
        self.write_file("new", b"1").rename(path)
        self.send_files("x")
        self.assertEqual([flag for _, _, flag in self.read_runs()], ["0"] * 3)
        status = path.stat()
        path.write_bytes(b"2")
        os.utime(path, ns=(status.st_atime_ns, status.st_mtime_ns))
        self.send_files("x")
        self.assertEqual(len({file_id for _, file_id, _ in self.read_runs()}), 4)

    def test_wiped_outbox_does_not_flag_later_files(self) -> None:
        self.start_logger()
        for index in range(20):
            self.write_file(f"source/early{index}", b"x")
        self.send_files("source", "--remove", "--outbox=out")
        shutil.rmtree(self.directory / "out")
        self.write_file("source/first", b"x")
        self.start_sender("--watch", "--remove", "source", "--outbox=out").wait_for_record("file")
        for index in range(20):
            self.write_file("next", b"x").rename(self.directory / f"source/late{index}")
        wait_until(lambda: len(self.read_runs()) == 41)
        self.assertEqual({flag for _, _, flag in self.read_runs()[21:]}, {"0"})

    def test_directory_reports_a_repeat_that_was_moved_away(self) -> None:
        receiver = self.start_receiver("--directory=inbox")
        self.write_file("x", b"x")
        for _ in range(2):
            self.send_files("x")
            (self.directory / "inbox/gw1/x").unlink()
        first, second = receiver.find_records("file")
        self.assertEqual((first["redelivered"], second["redelivered"]), (False, True))
        self.assertEqual(first["id"], second["id"])

    def test_killed_program_runs_again_with_a_flag(self) -> None:
        # The second run ends as a shell does whose command was killed.
        self.start_logger("case $(wc -l < runs) in 1) kill -9 $$;; 2) exit 137;; esac")
        self.send_files(self.write_file("x", b"x"))
        self.assert_flags_of_one_file("011")

    def test_ignored_sigchld_does_not_lose_the_exit_status(self) -> None:
        self.start_logger(prefix=["env", "--ignore-signal=CHLD"])
        self.send_files(self.write_file("x", b"x"), "--timeout=20s")
        self.assert_flags_of_one_file("0")

    def test_interrupt_of_the_receiver_does_not_reach_the_program(self) -> None:
        receiver = self.start_logger(f"trap 'exit 9' INT; {WAIT_FOR_READY}", prefix=["setsid"])
        sender = self.start_sender(self.write_file("x", b"x"))
        wait_until(self.read_runs)
        os.killpg(receiver.child.pid, signal.SIGINT)
        self.write_file("ready", b"")
        self.assertEqual(sender.wait_for_exit(), 0, sender.read_output())
        self.assert_flags_of_one_file("0")

    def send_through_crash_after_verdict(self, status: int) -> dict[str, object]:
        receiver = self.start_logger(f"exit {status}", inject_faults("unlinkat:1:kill_after"))
        sender = self.start_sender("-")
        sender.write_input(bytes(3 * MIB))
        assert sender.child.stdin
        sender.child.stdin.close()
        self.assertEqual(receiver.child.wait(TIMEOUT), -signal.SIGKILL)
        self.start_logger()
        sender.wait_for_exit()
        self.assert_flags_of_one_file("0")
        return sender.find_records("file")[0]

    def test_success_survives_a_crash_before_the_receipt(self) -> None:
        self.assertEqual(self.send_through_crash_after_verdict(0)["outcome"], "delivered")

    def test_rejection_survives_a_crash_before_the_receipt(self) -> None:
        self.assertEqual(self.send_through_crash_after_verdict(3)["rejection_code"], 3)

    def test_outcome_is_unknown_if_a_file_is_damaged_after_its_run(self) -> None:
        receiver = self.start_logger("kill -9 $PPID")
        sender = self.start_sender("-")
        sender.write_input(bytes(3 * MIB))
        wait_until(
            lambda: "consumed" in self.run_command("inspect", "--export", "spool/.receipts").stdout
        )
        assert sender.child.stdin
        sender.child.stdin.close()
        receiver.child.wait(TIMEOUT)
        with next(self.directory.glob("spool/.partial/gw1/*")).open("r+b") as partial:
            partial.write(b"damage")
        self.start_logger()
        self.assertEqual(sender.wait_for_exit(), 1)
        self.assertEqual(sender.find_records("file")[0]["outcome"], "unknown")

    def test_outcome_is_unknown_if_the_spool_ended_with_the_receiver(self) -> None:
        temporary = ["env", f"TMPDIR={self.directory}"]
        receiver = self.start_receiver("--", "sh", "-c", "kill -9 $PPID", prefix=temporary)
        sender = self.start_sender("-", "--send-buffer=4MiB")
        # More than the buffer, so that the first part is confirmed and does not come again.
        sender.write_input(bytes(7 * MIB))
        assert sender.child.stdin
        sender.child.stdin.close()
        receiver.child.wait(TIMEOUT)
        [abandoned_spool] = self.directory.glob(".pullwire*")
        self.start_receiver("--", "cat", prefix=temporary)
        self.assertFalse(abandoned_spool.exists())
        self.assertEqual(sender.wait_for_exit(), 1)
        self.assertEqual(sender.find_records("file")[0]["outcome"], "unknown")


class OutboxTest(CommandCase):
    def kill_sender_in_file(self) -> None:
        self.write_file("large", bytes(40 * MIB))
        # Opening takes 2 syncs, and the file at least one for each of its 10 send buffers.
        command = [*inject_faults("fdatasync:10:kill_after"), COMMAND, "send", "large"]
        options = [*self.list_sender_options(), "--outbox=out", "--send-buffer=4MiB"]
        self.run_program(*map(str, command), *options, status=-signal.SIGKILL)
        self.assertIn("pending", self.run_command("inspect", "--export", "out").stdout)

    def test_drain_reports_a_file_that_was_cut_off(self) -> None:
        self.kill_sender_in_file()
        self.start_receiver("--directory=inbox")
        record, summary = self.send_files("--outbox=out", status=1)
        self.assertEqual((record["name"], record["outcome"]), ("large", "incomplete"))
        self.assertEqual(summary["undelivered_files"], 1)
        self.assertEqual(read_tree(self.directory / "inbox/.partial"), {})
        self.send_files("--outbox=out")

    def test_drain_reports_a_cut_off_file_whose_parts_were_all_delivered(self) -> None:
        self.start_receiver("--directory=inbox")
        sender = self.start_sender("-", "--outbox=out")
        sender.write_input(bytes(MIB))
        wait_until(lambda: list(self.directory.glob("inbox/.partial/gw1/*")))
        wait_until(lambda: "agg" not in self.run_command("inspect", "--export", "out").stdout)
        sender.kill()
        self.assertEqual(self.send_files("--outbox=out", status=1)[0]["outcome"], "incomplete")

    def test_sending_a_cut_off_file_again_succeeds(self) -> None:
        self.kill_sender_in_file()
        self.start_receiver("--directory=inbox")
        self.send_files("large", "--outbox=out")
        self.assertEqual((self.directory / "inbox/gw1/large").stat().st_size, 40 * MIB)

    def test_drain_of_a_damaged_outbox_is_a_failure(self) -> None:
        for name in "abc":
            self.send_files(
                "-", f"--name={name}", "--outbox=out", "--timeout=1s", stdin=name * 5000, status=1
            )
        self.start_receiver("--directory=inbox")
        [path] = (path for path in self.directory.glob("out/*") if b"b" * 1000 in path.read_bytes())
        with path.open("r+b") as file:
            # Everything between its neighbours' commits, so that no copy of its tag is left.
            content = path.read_bytes()
            begin = content.rindex(b"a" * 1000) // 4096 * 4096 + 4096
            file.seek(begin)
            file.write(bytes(content.index(b"c" * 1000) // 4096 * 4096 - begin))
        self.send_files("--outbox=out", status=1)
        self.assertEqual(set(read_tree(self.directory / "inbox/gw1")), {"a", "c"})

    def test_messages_for_another_receiver_are_a_failure(self) -> None:
        other = ["--credentials=pki/gw1", f"--to={self.address}", "--receiver-name=other"]
        self.run_command("send", *other, "-", "--outbox=out", "--timeout=1s", status=1)
        self.start_receiver("--directory=inbox")
        result = self.run_command("send", *self.list_sender_options(), "--outbox=out", status=1)
        self.assertIn("1 messages for the receiver other", result.stderr)

    def test_transfer_of_the_first_release_completes(self) -> None:
        self.run_program("tar", "--no-same-owner", "-xf", FIXTURES / "half-sent-0.1.0.tar.gz")
        self.start_receiver("--directory=inbox")
        record = self.send_files("--outbox=out")[0]
        self.assertEqual((record["name"], record["outcome"]), ("x", "delivered"))
        self.assertEqual(read_tree(self.directory / "inbox/gw1"), {"x": b"0123456789" * 250})

    def test_cut_off_file_of_the_first_release_is_reported(self) -> None:
        self.run_program("tar", "--no-same-owner", "-xf", FIXTURES / "cut-off-0.1.0.tar.gz")
        self.start_receiver("--directory=inbox")
        record = self.send_files("--outbox=out", status=1)[0]
        self.assertEqual((record["name"], record["outcome"]), ("x", "incomplete"))
        self.assertEqual(read_tree(self.directory / "inbox/.partial"), {})
