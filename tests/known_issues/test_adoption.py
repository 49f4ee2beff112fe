"""Known issues of the inputs that `pullwire send` takes for files in its outbox."""

from command_case import wait_until
from expected_failure import check_known_issue
from transfer_case import TransferCase


class AdoptionTest(TransferCase):
    def test_restored_version_is_lost_after_unacknowledged_outcomes(self) -> None:
        path = self.write_file("spool/x", b"first")
        self.fill_outbox(1, "--remove", "spool")
        saved_path = path.rename(self.directory / "saved")
        self.write_file("spool/x", b"second")
        self.fill_outbox(2, "--remove", "spool")
        self.start_receiver("--directory=inbox", "--overwrite")
        arguments = ["--outbox=out", "--remove", "spool"]
        sender = self.start_with_full_stdout("send", *self.list_sender_options("gw1"), *arguments)
        wait_until(lambda: self.count_pending_messages() == 0)
        sender.kill()
        sender.wait()
        saved_path.rename(path)
        self.send_files(*arguments)
        is_kept = (self.inbox / "x").read_bytes() == b"first"
        check_known_issue(is_kept, "the restored version is deleted, and the receiver has another")

    def test_copied_gateway_repeats_a_name_of_two_directories(self) -> None:
        for count, name in enumerate(("north", "south"), 1):
            self.write_file(f"{name}/x", name.encode())
            self.fill_outbox(count, "--remove", name)
        self.run_program("sh", "-ec", "mkdir old; mv north south out old; cp -a old/* .")
        self.start_script("echo $PULLWIRE_MESSAGE_ID >> ids", "--directory=inbox")
        self.send_files("--outbox=out", "--remove", "north")
        check_known_issue(len(set(self.read_lines("ids"))) == 2, "a file arrives under two ids")
