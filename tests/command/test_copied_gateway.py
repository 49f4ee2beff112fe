"""A gateway whose spool and outbox were copied sends each pending file once."""

import os

from command_case import BIN_DIRECTORY, wait_until
from transfer_case import MIB, TransferCase, list_outcomes


class CopiedGatewayTest(TransferCase):
    def import_after(self, script: str) -> list[str]:
        """Stores two files, runs `script`, and returns the names that the receiver then gets."""
        self.write_file("state/spool/a", b"a")
        self.write_file("state/spool/b", bytes(MIB + 1))
        self.fill_outbox(3, "--remove", "state/spool")
        self.run_program("sh", "-ec", script)
        self.start_script("echo $PULLWIRE_FILE_NAME >> runs", "--directory=inbox")
        self.send_files("--outbox=out", "--remove", "state/spool")
        self.assertEqual(os.listdir(self.directory / "state/spool"), [])
        return [os.path.basename(name) for name in self.read_lines("runs")]

    def test_copy_with_times(self) -> None:
        script = "mkdir old; mv state out old; cp -a old/* ."
        self.assertEqual(self.import_after(script), ["a", "b"])

    def test_archive_with_whole_seconds(self) -> None:
        script = "tar --format=ustar -cf old.tar state out; rm -r state out; tar -xf old.tar"
        self.assertEqual(self.import_after(script), ["a", "b"])

    def test_same_content_with_another_time_is_a_new_file(self) -> None:
        script = "cp state/spool/a new; touch -d yesterday new; mv new state/spool/a"
        self.assertEqual(self.import_after(script), ["a", "b", "a"])

    def test_other_content_with_the_same_time_is_a_new_file(self) -> None:
        script = "printf x > new; touch -r state/spool/a new; mv new state/spool/a"
        self.assertEqual(self.import_after(script), ["a", "b", "a"])

    def test_same_content_with_another_name_is_a_new_file(self) -> None:
        script = "cp -a state/spool/a state/spool/c; rm state/spool/a"
        self.assertEqual(self.import_after(script), ["a", "b", "c"])

    def test_copy_in_another_directory_is_a_flagged_repeat(self) -> None:
        self.write_file("second/x", b"x")
        self.fill_outbox(1, "--remove", "second")
        self.run_program("cp", "-a", "second", "first")
        self.start_script("echo $PULLWIRE_MESSAGE_ID $PULLWIRE_REDELIVERED >> runs")
        self.send_files("--outbox=out", "--remove", "first", "second")
        first_run, second_run = self.read_lines("runs")
        self.assertEqual(second_run, first_run.split()[0] + " 1")
        self.assertEqual(list(self.directory.glob("*/x")), [])

    def test_copied_gateway_sends_a_raw_file_once(self) -> None:
        self.write_file("spool/x", b"x")
        self.fill_outbox(1, "--raw", "spool")
        self.run_program("sh", "-ec", "mkdir old; mv spool out old; cp -a old/* .")
        self.start_script("cat >> content", "--directory=inbox")
        self.send_files("--raw", "--outbox=out", "spool")
        self.assertEqual(self.read_lines("content"), ["x"])

    def test_archive_with_whole_seconds_sends_a_raw_file_once(self) -> None:
        for name in "ab":
            os.utime(self.write_file(f"spool/{name}", b"x"), ns=(0, 1_700_000_000_123_456_789))
        self.fill_outbox(2, "--raw", "spool")
        # The outbox has the content and the time of "c", but under another name.
        script = "tar --format=ustar -cf old.tar spool; rm -r spool; tar -xf old.tar"
        self.run_program("sh", "-ec", f"{script}; mv spool/b spool/c")
        self.start_script("echo $PULLWIRE_TAG >> tags", "--directory=inbox")
        records = self.send_files("--raw", "--outbox=out", "spool")
        self.assertEqual([path for path, _ in list_outcomes(records)], ["spool/a", "", "spool/c"])
        self.assertEqual(len(self.read_lines("tags")), 3)

    def import_copy_of_release_0_2_0(self, script: str, is_drained: bool = False) -> list[str]:
        # That release has stored spool/a and spool/b with --raw --remove, without a receiver.
        self.extract_fixture("raw-spool-639a5f2.tar.gz")
        self.run_program("sh", "-ec", script)
        self.start_script("cat >> content", "--directory=inbox")
        if is_drained:
            self.send_files("--outbox=out")
        self.send_files("--raw", "--remove", "--outbox=out", "spool")
        return self.read_lines("content")

    def test_copy_of_release_0_2_0_sends_a_raw_file_once(self) -> None:
        self.assertEqual(self.import_copy_of_release_0_2_0(""), ["a", "b"])

    def test_drained_copy_of_release_0_2_0_sends_a_raw_file_once(self) -> None:
        self.assertEqual(self.import_copy_of_release_0_2_0("", is_drained=True), ["a", "b"])

    def test_new_file_with_the_content_of_a_message_of_release_0_2_0_is_sent(self) -> None:
        script = "rm spool/b; echo b > spool/c"
        self.assertEqual(self.import_copy_of_release_0_2_0(script), ["a", "b", "b"])

    def test_copied_gateway_gives_a_name_of_two_directories_two_ids(self) -> None:
        for count, name in enumerate(("north", "south"), 1):
            self.write_file(f"{name}/x", name.encode())
            self.fill_outbox(count, "--remove", name)
        self.run_program("sh", "-ec", "mkdir old; mv north south out old; cp -a old/* .")
        self.start_script("echo $(cat) $PULLWIRE_MESSAGE_ID $PULLWIRE_REDELIVERED >> runs")
        self.send_files("--outbox=out", "--remove", "north")
        north_run, south_run, *repeats = self.read_lines("runs")
        self.assertEqual((north_run.split()[0], south_run.split()[0]), ("north", "south"))
        self.assertNotEqual(north_run.split()[1], south_run.split()[1])
        self.assertEqual(repeats, [f"north {north_run.split()[1]} 1"])


class RestoredSpoolTest(TransferCase):
    """The backup has an empty outbox, so that every file of its spool is a new message."""

    OPTIONS = ("--raw", "--remove", "--outbox=out", "spool")

    def setUp(self) -> None:
        super().setUp()
        # This aggregator has no history, so only the sender can flag a file.
        program = BIN_DIRECTORY / "reject_messages"
        self.aggregator = self.start_program(
            program, *self.list_pem_files("agg"), self.address, "0"
        )
        # A message that an outbox has stored before the receiver opened is flagged.
        self.aggregator.wait_for_error("listening")
        self.write_file("spool/first", b"first")
        self.send_files(*self.OPTIONS)
        for name in "ab":
            self.write_file(f"spool/{name}", name.encode())
        self.run_program("sh", "-ec", "mkdir backup; cp -a spool out backup")
        self.send_files(*self.OPTIONS)
        self.run_program("sh", "-ec", "rm -r spool out; cp -a backup/* .")

    def read_flags(self) -> str:
        return "".join(self.aggregator.read_output().split())

    def test_restored_files_are_flagged_after_a_drain(self) -> None:
        sender = self.start_sender("--raw", "--outbox=out", "-")
        sender.wait_for_error("outbox_behind")
        sender.stop()
        self.send_files("--outbox=out")
        self.send_files(*self.OPTIONS)
        self.write_file("spool/new", b"new")
        self.send_files(*self.OPTIONS)
        self.assertEqual(self.read_flags(), "000" + "11" + "0")

    def test_later_runs_flag_the_restored_files_and_no_new_one(self) -> None:
        options = self.OPTIONS[:-1]
        self.send_files(*options, "spool/a")
        self.write_file("spool/new", b"new")
        self.send_files(*options, "spool/new")
        self.send_files(*options, "spool/b")
        self.write_file("spool/last", b"last")
        self.send_files(*self.OPTIONS)
        self.assertEqual(self.read_flags(), "000" + "1010")

    def test_watcher_flags_a_restored_file_that_comes_late(self) -> None:
        late_path = (self.directory / "spool/b").rename(self.directory / "b")
        self.send_files(*self.OPTIONS)
        self.start_sender(*self.OPTIONS, "--watch")
        self.send_watched_file("new")
        late_path.rename(self.directory / "spool/b")
        wait_until(lambda: not os.listdir(self.directory / "spool"))
        self.assertEqual(self.read_flags(), "000" + "101")

    def test_watcher_flags_the_restored_files_and_then_stops_flagging(self) -> None:
        with open(self.directory / "spool/b", "ab"):
            self.start_sender(*self.OPTIONS, "--watch")
            self.send_watched_file("during")
        wait_until(lambda: not os.listdir(self.directory / "spool"))
        self.send_watched_file("new")
        self.assertEqual(self.read_flags(), "000" + "111" + "0")

    def send_watched_file(self, name: str) -> None:
        path = self.write_file(name, name.encode()).rename(self.directory / "spool" / name)
        wait_until(lambda: not path.exists())


class RestoredVersionTest(TransferCase):
    def check_restored_version(self, save_command: str) -> None:
        """Stores two versions of a file, and sends the first one again."""
        self.write_file("spool/x", b"first")
        self.fill_outbox(1, "--remove", "spool")
        self.run_program("sh", "-ec", f"{save_command} spool/x saved; printf second > new")
        self.run_program("mv", "new", "spool/x")
        self.fill_outbox(2, "--remove", "spool")
        self.run_program("mv", "saved", "spool/x")
        self.start_receiver("--directory=inbox", "--overwrite")
        self.send_files("--outbox=out", "--remove", "spool")
        self.assertEqual((self.inbox / "x").read_bytes(), b"first")

    def test_copied_version(self) -> None:
        self.check_restored_version("cp -p")

    def test_moved_version(self) -> None:
        self.check_restored_version("mv")

    def check_version_behind_unacknowledged_outcomes(self, *second_options: str) -> None:
        """Delivers two versions without printing their outcomes, and sends the first one again."""
        path = self.write_file("spool/x", b"first")
        self.fill_outbox(1, "--remove", "spool")
        saved_path = path.rename(self.directory / "saved")
        self.write_file("spool/x", b"second")
        self.fill_outbox(2, "--remove", "spool", *second_options)
        path.unlink()
        self.start_receiver("--directory=inbox", "--overwrite")
        sender = self.start_with_full_stdout("send", *self.list_sender_options(), "--outbox=out")
        wait_until(lambda: self.count_pending_messages() == 0)
        sender.kill()
        sender.wait()
        self.assertEqual((self.inbox / "x").read_bytes(), b"second")
        saved_path.rename(path)
        self.send_files("--outbox=out", "--remove", "spool")
        self.assertEqual(((self.inbox / "x").read_bytes(), path.exists()), (b"first", False))

    def test_version_behind_unacknowledged_outcomes(self) -> None:
        self.check_version_behind_unacknowledged_outcomes()

    def test_version_behind_the_outcome_of_a_run_with_another_header(self) -> None:
        self.check_version_behind_unacknowledged_outcomes("--header=ledger=test")
