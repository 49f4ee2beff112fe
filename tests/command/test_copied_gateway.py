"""A gateway whose spool and outbox were copied sends each pending file once."""

import os

from transfer_case import MIB, TransferCase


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

    def test_file_with_the_same_name_content_and_time_takes_no_message_of_another(self) -> None:
        self.write_file("second/x", b"x")
        self.fill_outbox(1, "--remove", "second")
        self.run_program("cp", "-a", "second", "first")
        self.start_script("echo $PULLWIRE_MESSAGE_ID >> ids", "--directory=inbox")
        self.send_files("--outbox=out", "--remove", "first", "second")
        self.assertEqual(len(set(self.read_lines("ids"))), 2)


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
