"""`send` after a change of its receiver, its directories or its credentials."""

import os
import shutil

from command_case import COMMAND, wait_until
from transfer_case import MIB, TransferCase


class ChangedDeploymentTest(TransferCase):
    def send_across_restart(self, is_disk_replaced: bool) -> tuple[int, str]:
        """Restarts the receiver between two inputs. Returns the status and the diagnostics."""
        receiver = self.start_receiver("--directory=inbox")
        sender = self.start_sender(self.write_file("first", b"x").name, "-")
        sender.wait_for_record("file")
        receiver.stop()
        if is_disk_replaced:
            shutil.rmtree(self.directory / "inbox")
        self.start_receiver("--directory=inbox", "--accept-lost-receipts")
        status = sender.wait_for_exit()
        self.assertEqual(sender.find_records("summary")[0]["complete"], status == 0)
        return status, sender.read_errors()

    def test_file_that_the_receiver_loses_during_the_run_is_a_failure(self) -> None:
        status, errors = self.send_across_restart(is_disk_replaced=True)
        self.assertEqual((status, errors.count("was delivered, but")), (1, 1))
        self.assertIn("first was delivered, but", errors)

    def test_restart_of_the_receiver_is_no_failure(self) -> None:
        self.assertEqual(self.send_across_restart(is_disk_replaced=False)[0], 0)

    def test_messages_for_a_former_receiver_leave_room_in_the_outbox(self) -> None:
        for index in range(20):
            self.write_file(f"spool/{index}", bytes(4 * MIB))
        options = ["--raw", "--watch", "--remove", "--outbox=out", "--drain-timeout=0", "spool"]
        sender = self.start_sender(*options)
        # The outbox holds 64 MiB, and the headers count too.
        wait_until(lambda: self.count_pending_messages() >= 15)
        sender.stop()
        self.run_command("cert", "issue", "agg2")
        listen = ["--credentials=pki/agg2", f"--listen={self.address}", "--directory=inbox"]
        self.start_program(COMMAND, "receive", *listen)
        target = ["--credentials=pki/gw1", f"--to={self.address}", "--receiver-name=agg2"]
        self.start_program(COMMAND, "send", *target, *options)
        wait_until(lambda: not os.listdir(self.directory / "spool"))
        self.assertEqual(len(os.listdir(self.inbox)), 20)

    def test_reload_drops_the_waiting_files_of_a_removed_directory(self) -> None:
        for index in range(10):
            self.write_file(f"former/{index}", bytes(MIB // 2))
        (self.directory / "current").mkdir()
        self.write_file("a.toml", b'[send]\npaths = ["current", "former"]\n')
        limits = ["--max-message-size=1MiB", "--send-buffer=1MiB"]
        sender = self.start_sender("--config=a.toml", "--watch", "--remove", *limits)
        # The answer shows that the first scan is over.
        self.run_command("reload", str(sender.child.pid))
        self.write_file("a.toml", b'[send]\npaths = ["current"]\n')
        self.run_command("reload", str(sender.child.pid))
        self.write_file("last", b"x").rename(self.directory / "current/last")
        self.start_receiver("--directory=inbox")
        wait_until((self.inbox / "last").exists)
        # The send buffer holds one of the files.
        self.assertLessEqual(set(os.listdir(self.inbox)), {"0", "last"})
        self.assertGreaterEqual(len(os.listdir(self.directory / "former")), 9)

    def test_credentials_argument_overrides_a_configured_certificate(self) -> None:
        keys = ("certificate", "private_key", "authority")
        self.write_file(
            "a.toml", "".join(f'{key} = "pki/gw2/{key}.pem"\n' for key in keys).encode()
        )
        self.start_receiver("--directory=inbox")
        self.send_files("--config=a.toml", self.write_file("x", b"x"))
        self.assertTrue((self.inbox / "x").exists())
