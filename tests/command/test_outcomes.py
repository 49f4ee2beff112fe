"""`send` prints each file's true outcome, whatever has happened to its messages."""

import mmap
import os
import signal
import time
from pathlib import Path

from command_case import BIN_DIRECTORY, COMMAND, TIMEOUT, inject_faults, read_tree, wait_until
from test_transfer import encode_part
from transfer_case import MIB, WAIT_FOR_READY, TransferCase, list_outcomes, wait_until_stopped


class OutboxOutcomeTest(TransferCase):
    def test_file_whose_last_part_has_expired_is_sent_again(self) -> None:
        self.write_file("source/a", b"a")
        self.write_file("source/b", bytes(24 * MIB))
        self.start_script(f"{WAIT_FOR_READY}; wc -c >> sizes", "--directory=inbox")
        arguments = ["--outbox=out", "--remove", "source"]
        self.send_files(*arguments, "--expire-after=2s", "--timeout=4s", status=1)
        self.write_file("ready", b"")
        self.start_sender(*arguments).wait_for_exit()
        self.assertIn(str(24 * MIB), self.read_lines("sizes"))
        self.assertEqual(os.listdir(self.directory / "source"), [])

    def test_file_whose_last_part_is_lost_from_the_outbox_is_sent_again(self) -> None:
        content = bytes(3 * MIB) + b"end of the file" * 1000
        self.fill_outbox(4, self.write_file("x", content))
        for path in self.directory.glob("out/*"):
            path.write_bytes(path.read_bytes().replace(b"end of the file", bytes(15)))
        self.start_receiver("--directory=inbox")
        self.send_files("x", "--outbox=out", "--remove", status=1)
        self.assertTrue(read_tree(self.inbox) == {"x": content})

    def test_delivered_last_part_does_not_hide_a_damaged_part(self) -> None:
        source = self.write_file("x", bytes(MIB) + b"second part" + bytes(2 * MIB))
        self.fill_outbox(4, source)
        for path in self.directory.glob("out/*"):
            path.write_bytes(path.read_bytes().replace(b"second part", b"second Part"))
        program = [BIN_DIRECTORY / "reject_messages", *self.list_pem_files("agg")]
        self.start_program(*program, self.address, "0")
        outcomes = list_outcomes(self.send_files("x", "--outbox=out", "--remove", status=1))
        self.assertEqual((outcomes, source.exists()), ([("x", "unknown")], True))

    def test_part_without_a_tag_is_not_reported_as_a_file(self) -> None:
        self.extract_fixture("unacknowledged-0.1.0.tar.gz")
        self.start_receiver("--directory=inbox")
        outcomes = list_outcomes(self.send_files("--outbox=out", status=1))
        self.assertEqual(set(outcomes), {("", "unknown")})
        # The outcomes are reported once.
        self.assertEqual(list_outcomes(self.send_files("--outbox=out")), [])

    def test_quarantine_of_the_previous_release_gets_advice_that_works(self) -> None:
        self.extract_fixture("quarantine-639a5f2.tar.gz")
        self.start_receiver("--directory=inbox")
        sender = self.start_sender(self.write_file("x", b"x"), "--outbox=out")
        self.assertEqual((sender.wait_for_exit(), read_tree(self.inbox)), (1, {"x": b"x"}))
        self.assertNotIn("--receiver-name agg1.example/quarantine", sender.read_errors())
        self.assertIn("move the outbox away", sender.read_errors())
        (self.directory / "out").rename(self.directory / "old")
        self.send_files("x", "--outbox=out")
        export = self.run_command("inspect", "old", "--export").stdout
        self.assertRegex(export, '"agg1.example/quarantine",0+,2,3,pending,3')

    def test_damaged_outbox_of_the_first_release_is_refused_with_advice(self) -> None:
        self.extract_fixture("half-sent-0.1.0.tar.gz")
        path = max(self.directory.glob("out/*.log"), key=lambda log: len(set(log.read_bytes())))
        path.write_bytes(path.read_bytes().replace(b"0123456789", b"0123456788", 1))
        files = read_tree(self.directory / "out")
        sender = self.start_sender("--outbox=out")
        self.assertEqual((sender.wait_for_exit(), read_tree(self.directory / "out")), (1, files))
        self.assertIn("Restore it from a backup, or move out away", sender.read_errors())

    def test_file_in_an_outbox_of_the_first_release_is_not_sent_twice(self) -> None:
        self.extract_fixture("half-sent-0.1.0.tar.gz")
        receiver = self.start_receiver("--directory=inbox")
        self.send_files(self.write_file("x", b"0123456789" * 250), "--outbox=out", "--remove")
        self.assertEqual(len(receiver.find_records("file")), 1)

    def test_other_content_than_in_an_outbox_of_the_first_release_is_sent(self) -> None:
        self.extract_fixture("half-sent-0.1.0.tar.gz")
        self.start_receiver("--directory=inbox", "--overwrite")
        self.send_files(self.write_file("x", bytes(2500)), "--outbox=out", "--remove")
        self.assertEqual(read_tree(self.inbox), {"x": bytes(2500)})

    def test_file_in_the_outbox_with_other_options_is_sent_again(self) -> None:
        self.write_file("x", b"x")
        self.fill_outbox(1, "x", "--header=ledger=test")
        self.fill_outbox(2, "x", "--header=ledger=live", "--raw")
        self.start_script("echo $PULLWIRE_HEADER_LEDGER $PULLWIRE_FILE_NAME >> runs")
        self.send_files("x", "--outbox=out", "--header=ledger=live")
        self.assertEqual(self.read_lines("runs")[::2], ["test x", "live x"])

    def test_stored_outcome_counts_only_for_the_same_options(self) -> None:
        self.start_script("echo $PULLWIRE_HEADER_LEDGER >> runs")
        arguments = [self.write_file("x", b"x"), "--outbox=out"]
        for options, expected_runs in (
            (["--header=ledger=live"], ["test", "live"]),
            (["--header=ledger=test"], ["test"]),
            (["--header=ledger=test", "--raw"], ["test", "test"]),
            ([], ["test", ""]),
        ):
            self.write_file("runs", b"")
            sender = self.start_with_full_stdout(
                "send", *self.list_sender_options(), *arguments, "--header=ledger=test"
            )
            wait_until(lambda: self.read_lines("runs") and not self.count_pending_messages())
            sender.kill()
            sender.wait()
            self.send_files(*arguments, *options)
            self.assertEqual(self.read_lines("runs"), expected_runs)
        self.assertLessEqual(len(list(self.directory.glob("out/options-*"))), 2)

    def test_unknown_file_reaches_no_aggregator_that_cannot_flag_it(self) -> None:
        arguments = self.store_unknown_file()
        program = [BIN_DIRECTORY / "reject_messages", *self.list_pem_files("agg")]
        self.start_program(*program, self.address, "0")
        [record, _] = self.send_files(*arguments, status=1)
        self.assertEqual(record["outcome"], "unknown")
        self.assertIn("pullwire-repeat", record["reason"])

    def test_unknown_file_reaches_receive_with_a_flag(self) -> None:
        arguments = self.store_unknown_file()
        self.start_script("echo $PULLWIRE_REDELIVERED >> flags", "--directory=inbox")
        self.send_files(*arguments)
        self.assertEqual(self.read_lines("flags"), ["1"])

    def test_expiry_of_an_earlier_run_does_not_fail_this_one(self) -> None:
        self.fill_outbox(1, self.write_file("x", b"x"), "--expire-after=1s")
        time.sleep(1)
        self.start_receiver("--directory=inbox")
        self.send_files("x", "--outbox=out")
        self.assertEqual(read_tree(self.inbox), {"x": b"x"})

    def test_expired_file_is_a_failure_beside_another_with_its_name_size_and_time(self) -> None:
        for directory in ("a", "b"):
            os.utime(self.write_file(f"{directory}/x", directory.encode()), (1, 1))
        self.fill_outbox(1, "a", "--expire-after=1s")
        time.sleep(1)
        self.start_receiver("--directory=inbox")
        summary = self.send_files("b", "--outbox=out", status=1)[-1]
        self.assertEqual((summary["delivered_files"], summary["undelivered_files"]), (1, 1))
        self.assertEqual(read_tree(self.inbox), {"x": b"b"})

    def store_unknown_file(self, *options: str) -> list[str]:
        """Returns the arguments of a run that adopts the file."""
        arguments = [str(self.write_file("x", b"x")), *options, "--outbox=out"]
        receiver = self.start_script("kill -9 $PPID", "--directory=inbox")
        sender = self.start_sender(*arguments)
        receiver.child.wait(TIMEOUT)
        sender.kill()
        # This run cancels the message, whose outcome only the receiver can decide.
        self.send_files(*arguments, "--expire-after=1ms", "--timeout=1s", status=1)
        return arguments

    def test_file_in_the_outbox_that_ends_as_unknown_is_not_sent_again(self) -> None:
        arguments = self.store_unknown_file("--raw")
        self.start_script("echo run >> runs", "--directory=inbox")
        self.assertEqual(self.send_files(*arguments, status=1)[0]["outcome"], "unknown")
        self.assertEqual(self.read_lines("runs"), [])

    def test_delivery_does_not_hide_a_rejection_of_the_same_file(self) -> None:
        self.fill_outbox(1, self.write_file("x", b"x"), "--header=ledger=test")
        self.fill_outbox(2, "x", "--header=ledger=live")
        self.start_script("test $PULLWIRE_HEADER_LEDGER = test")
        summary = self.send_files("--outbox=out", status=1)[-1]
        self.assertEqual((summary["delivered_files"], summary["undelivered_files"]), (1, 1))

    def test_drain_that_delivers_a_cut_off_file_succeeds(self) -> None:
        self.write_file("x", bytes(2 * MIB)).chmod(0o1644)
        sender = self.start_sender("x", "--outbox=out", prefix=inject_faults("end_of_file:1:block"))
        wait_until(lambda: self.count_pending_messages() == 2)
        sender.kill()
        # An abort part and the three parts of the file follow.
        self.fill_outbox(6, "x")
        self.start_receiver("--directory=inbox")
        outcomes = list_outcomes(self.send_files("--outbox=out"))
        self.assertCountEqual(outcomes, [("", "incomplete"), ("", "delivered")])

    def test_outcome_that_could_not_be_written_is_reported_by_the_next_run(self) -> None:
        self.start_script("exit 3")
        prefix = ["sh", "-c", 'exec "$@" > /dev/full', "sh"]
        sender = self.start_sender(self.write_file("x", b"x"), "--outbox=out", prefix=prefix)
        self.assertEqual(sender.wait_for_exit(), 1)
        self.assertEqual(self.send_files("--outbox=out", status=1)[0]["rejection_code"], 3)
        self.send_files("--outbox=out")

    def test_outcome_behind_a_full_pipe_is_reported_by_the_next_run(self) -> None:
        receiver = self.start_script("exit 3")
        options = [*self.list_sender_options(), "--outbox=out", "--drain-timeout=30s"]
        sender = self.start_with_full_stdout("send", *options, self.write_file("x", b"x"))
        receiver.wait_for_record("rejected")
        sender.terminate()
        self.assertEqual(sender.wait(TIMEOUT), 1)
        self.assertEqual(self.send_files("--outbox=out", status=1)[0]["rejection_code"], 3)


class OutcomeTest(TransferCase):
    def test_rejection_codes_of_another_application_have_no_meaning(self) -> None:
        self.write_file("x", b"x")
        for code in (1002, 1004, 1005):
            program = [BIN_DIRECTORY / "reject_messages", *self.list_pem_files("agg")]
            aggregator = self.start_program(*program, self.address, str(code))
            for option in ("--raw", "--raw=false"):
                record = self.send_files("x", option, status=1)[0]
                self.assertEqual((record["outcome"], record["rejection_code"]), ("rejected", code))
            self.assertEqual(aggregator.read_output(), "rejected\n" * 2)
            aggregator.kill()

    def test_raw_file_that_starts_with_a_file_header_arrives_unchanged(self) -> None:
        self.start_receiver("--directory=inbox")
        whole = encode_part(b"inner", b"content")
        contents = [whole[:32] + bytes([kind]) + whole[33:] for kind in range(4)]
        for index, content in enumerate(contents):
            self.write_file(f"source/{index}", content)
        self.send_files("--raw", "source")
        self.assertCountEqual(read_tree(self.inbox).values(), contents)

    def test_raw_file_may_have_the_largest_size_of_the_receiver(self) -> None:
        self.start_receiver("--directory=inbox", "--max-message-size=1MiB")
        self.write_file("a", bytes(MIB))
        self.write_file("b", bytes(MIB + 1))
        outcomes = list_outcomes(self.send_files("--raw", "a", "b", status=1))
        self.assertEqual((len(outcomes), dict(outcomes)["a"]), (2, "delivered"))
        self.assertIn(dict(outcomes)["b"], ("not_sent", "rejected"))

    def test_queued_raw_file_of_exactly_a_lowered_limit_is_delivered(self) -> None:
        receiver = self.start_script("true")
        first_path = self.write_file("source/a", b"a")
        sender = self.start_sender("--raw", "--watch", "--remove", "--outbox=out", "source")
        wait_until(lambda: not first_path.exists())
        self.assertEqual(receiver.stop(), 0)
        self.write_file("b", bytes(65536)).rename(self.directory / "source/b")
        wait_until(lambda: self.count_pending_messages() == 1)
        self.start_script("wc -c > size", "--max-message-size=64KiB")
        [record] = sender.wait_for_output(lambda: sender.find_records("file")[1:])
        self.assertEqual((record["outcome"], self.read_lines("size")), ("delivered", ["65536"]))

    def test_handed_over_file_above_a_lowered_limit_is_unknown(self) -> None:
        receiver = self.start_script("kill -9 $PPID", "--directory=inbox")
        path = self.write_file("x", bytes(100_000))
        sender = self.start_sender("--raw", "--remove", path)
        receiver.wait_for_exit()
        self.start_script("true", "--directory=inbox", "--max-message-size=64KiB")
        self.assertEqual((sender.wait_for_exit(), path.exists()), (1, True))
        [record] = sender.find_records("file")
        self.assertEqual((record["outcome"], record["rejection_code"]), ("unknown", 2**32 - 1))
        self.assertIn("max_message_size is 65536", record["reason"])

    def test_raw_file_of_the_largest_size_is_not_overtaken(self) -> None:
        for name, size in (("a", 65536), ("b", 1), ("c", 2)):
            self.write_file(f"source/{name}", bytes(size))
        # Both runs read their first file before the receiver has stated its limit.
        sender = self.start_sender("--raw", "source", prefix=inject_faults("fsync:0:print"))
        sender.wait_for_record("fsync")
        self.fill_outbox(3, "--raw", "source")
        self.start_script("wc -c >> sizes", "--max-message-size=64KiB")
        self.assertEqual(sender.wait_for_exit(), 0)
        self.send_files("--raw", "--outbox=out")
        self.assertEqual(self.read_lines("sizes"), ["65536", "1", "2"] * 2)

    def test_hangup_stops_a_run_whose_later_input_is_a_pipe(self) -> None:
        self.start_script(f"touch started; {WAIT_FOR_READY}; echo $PULLWIRE_FILE_NAME >> runs")
        self.write_file("source/a", b"a")
        self.write_file("source/b", bytes(6 * MIB))
        sender = self.start_sender("source", "/dev/stdin", "--send-buffer=4MiB")
        wait_until((self.directory / "started").exists)
        sender.child.send_signal(signal.SIGHUP)
        self.write_file("ready", b"")
        self.assertEqual(sender.wait_for_exit(), 1)
        self.assertNotIn("stdin", self.read_lines("runs"))

    def test_hangup_is_not_merged_with_a_pending_reload(self) -> None:
        if b"__tsan_init" in COMMAND.read_bytes():
            self.skipTest("ThreadSanitizer defers signals, and merges those of one number")
        self.start_receiver("--directory=inbox")
        sender = self.start_sender("-")
        sender.write_input(bytes(MIB))
        sender.child.send_signal(signal.SIGSTOP)
        tasks = Path(f"/proc/{sender.child.pid}/task")
        wait_until_stopped(sender)
        wait_until(lambda: all("State:\tT" in path.read_text() for path in tasks.glob("*/status")))
        self.start_program(COMMAND, "reload", str(sender.child.pid))
        wait_until(lambda: "Pnd:\t0000000000000001" in (tasks.parent / "status").read_text())
        sender.child.send_signal(signal.SIGHUP)
        sender.child.send_signal(signal.SIGCONT)
        self.assertEqual(sender.wait_for_record("file")["outcome"], "not_sent")
        self.assertEqual(read_tree(self.inbox), {})

    def test_write_through_a_mapping_during_the_read_is_noticed(self) -> None:
        receiver = self.start_receiver("--directory=inbox")
        receiver.child.send_signal(signal.SIGSTOP)
        path = self.write_file("x", bytes(8 * MIB))
        with path.open("r+b") as file, mmap.mmap(file.fileno(), 0) as mapping:
            # A write to a page that is dirty already changes no time.
            mapping[0] = mapping[-1] = 1
            time.sleep(0.05)
            prefix = ["sh", "-c", 'exec "$@" < x', "sh"]
            sender = self.start_sender("-", "--send-buffer=4MiB", prefix=prefix)
            position = Path(f"/proc/{sender.child.pid}/fdinfo/0")
            wait_until(lambda: int(position.read_text().split()[1]) > 0)
            mapping[0] = mapping[-1] = 2
        receiver.child.send_signal(signal.SIGCONT)
        self.assertEqual(sender.wait_for_exit(), 1)
        self.assertEqual(read_tree(self.inbox), {})

    def test_later_attempt_does_not_hide_an_unknown_outcome(self) -> None:
        temporary = ["env", f"TMPDIR={self.directory}"]
        receiver = self.start_script("kill -9 $PPID", prefix=temporary)
        sender = self.start_sender(self.write_file("x", bytes(7 * MIB)), "--send-buffer=4MiB")
        receiver.child.wait(TIMEOUT)
        self.start_script("exit 3", prefix=temporary)
        self.assertEqual(sender.wait_for_exit(), 1)
        [record] = sender.find_records("file")
        self.assertEqual(record["outcome"], "unknown")
        self.assertIn("status 3", record["reason"])

    def test_file_that_was_never_opened_gets_a_line(self) -> None:
        paths = [str(self.write_file(f"source/{index}", bytes(MIB))) for index in range(8)]
        outcomes = list_outcomes(
            self.send_files(*paths, "--send-buffer=4MiB", "--timeout=0.2", status=1)
        )
        self.assertCountEqual([path for path, _ in outcomes], paths)
        self.assertEqual(outcomes[-1], (paths[-1], "not_sent"))

    def test_symbolic_link_that_is_not_removed_is_a_failure(self) -> None:
        self.start_receiver("--directory=inbox")
        (self.directory / "link").symlink_to(self.write_file("x", b"x"))
        self.assertEqual(self.send_files("link", "--remove", status=1)[0]["outcome"], "delivered")

    def test_headers_count_toward_the_part_size(self) -> None:
        receiver = self.start_receiver("--directory=inbox", "--max-message-size=1MiB")
        for count in (1, 16):
            headers = {f"h{index}": "value" for index in range(count)}
            options = [f"--header={name}={value}" for name, value in headers.items()]
            self.send_files(self.write_file(str(count), bytes(2 * MIB)), *options)
            self.assertEqual(
                wait_until(lambda: receiver.find_records("file")[count // 16 :])[0]["headers"],
                headers,
            )
