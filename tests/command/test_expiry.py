"""Files that expire, or whose sender is refused, while `receive` is busy."""

import time

from command_case import inject_faults, wait_until
from transfer_case import WAIT_FOR_READY, TransferCase


class ExpiryTest(TransferCase):
    def test_file_that_expires_while_it_waits_for_a_job_is_not_run(self) -> None:
        self.start_script(f"echo $PULLWIRE_FILE_NAME >> runs; {WAIT_FOR_READY}", "--jobs=1")
        first_sender = self.start_sender(self.write_file("first", b"x"))
        wait_until(lambda: self.read_lines("runs"))
        sender = self.start_sender(self.write_file("late", b"x"), "--expire-after=1s", name="gw2")
        time.sleep(3)
        self.write_file("ready", b"")
        self.assertEqual((first_sender.wait_for_exit(), sender.wait_for_exit()), (0, 1))
        self.assertEqual(self.read_lines("runs"), ["first"])

    def test_file_that_expires_behind_an_unexpired_one_is_not_stored(self) -> None:
        self.start_receiver(
            "--jobs=1", "--directory=inbox", prefix=inject_faults("renameat2:1:wait")
        )
        senders = [self.start_sender(self.write_file("first", b"x"), name="gw2")]
        wait_until(lambda: list(self.directory.glob("inbox/.partial/gw2/*")))
        senders.append(self.start_sender(self.write_file("unexpired", b"x"), "--verbose"))
        senders[1].wait_for_error("connected")
        senders.append(self.start_sender(self.write_file("late", b"x"), "--expire-after=1s"))
        time.sleep(3)
        self.write_file("ready", b"")
        self.assertEqual([sender.wait_for_exit() for sender in senders], [0, 0, 1])
        self.assertEqual([path.name for path in self.inbox.iterdir()], ["unexpired"])
        self.assertEqual(list(self.directory.glob("inbox/.partial/gw1/*")), [])

    def test_file_that_expires_during_a_slow_write_is_not_stored(self) -> None:
        self.write_file("ready", b"")
        self.start_receiver("--directory=inbox", prefix=inject_faults("fsync:0:wait"))
        self.send_files(self.write_file("first", b"x"))
        (self.directory / "ready").unlink()
        sender = self.start_sender(self.write_file("late", b"x"), "--expire-after=2s")
        wait_until(lambda: list(self.directory.glob("inbox/.partial/gw1/*")))
        time.sleep(3.5)
        self.write_file("ready", b"")
        self.assertEqual(sender.wait_for_exit(), 1)
        self.assertFalse((self.inbox / "late").exists())

    def test_file_whose_sender_is_refused_during_a_slow_write_is_not_stored(self) -> None:
        self.write_file("ready", b"")
        self.write_file("a.toml", b"")
        receiver = self.start_receiver(
            "--directory=inbox", "--config=a.toml", prefix=inject_faults("fsync:0:wait")
        )
        self.send_files(self.write_file("first", b"x"))
        (self.directory / "ready").unlink()
        self.start_sender(self.write_file("late", b"x"))
        wait_until(lambda: list(self.directory.glob("inbox/.partial/gw1/*")))
        self.write_file("a.toml", b'[receive]\nallow = ["gw2"]\n')
        self.run_command("reload", str(receiver.child.pid))
        self.write_file("ready", b"")
        self.assertEqual(receiver.stop(), 0)
        self.assertFalse((self.inbox / "late").exists())
