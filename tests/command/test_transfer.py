"""`send` to `receive --directory`."""

import hashlib
import os
import random
import signal
import struct

from command_case import BIN_DIRECTORY, TIMEOUT, CommandCase, read_tree, wait_until

MIB = 2**20
MALFORMED_PART, UNUSABLE_NAME, MISSING_PART, FILE_EXISTS = range(1000, 1004)


def encode_part(name: bytes, content: bytes, offset: int = 0) -> bytes:
    """Returns the last part of a file with `content`, in the documented format."""
    header = b"\x89PWFILE1" + bytes(16) + struct.pack("<QB", offset, 1)
    return header + hashlib.sha256(content).digest() + bytes([len(name)]) + name + content[offset:]


class TransferTest(CommandCase):
    def setUp(self) -> None:
        super().setUp()
        self.receiver = self.start_receiver("--directory=inbox")
        self.inbox = self.directory / "inbox/gw1"

    def send_message(self, payload: bytes, status: int) -> int:
        arguments = [
            *self.list_pem_files("gw1"),
            "agg",
            self.address,
            self.write_file("message", payload),
        ]
        return int(
            self.run_program(
                BIN_DIRECTORY / "send_message", *map(str, arguments), status=status
            ).stdout
        )

    def test_directory_arrives_intact(self) -> None:
        generator = random.Random(1)
        part_size = MIB - 66 - len("exact")
        sizes = {"empty": 0, "exact": part_size, "a/b/large": 9 * MIB + 1, "a/ü $(x);.txt": 10}
        sizes |= {f"small/{index}": index for index in range(100)}
        for name, size in sizes.items():
            self.write_file(f"source/{name}", generator.randbytes(size))
        summary = self.send_files("source")[-1]
        self.assertEqual(summary["delivered_files"], len(sizes))
        self.assertEqual(summary["delivered_bytes"], sum(sizes.values()))
        self.assertTrue(read_tree(self.inbox) == read_tree(self.directory / "source"))
        self.assertEqual(read_tree(self.directory / "inbox/.partial"), {})
        self.assertEqual(self.receiver.stop(), 0)

    def test_file_names_are_taken_literally(self) -> None:
        for name in ("[a,b]", "top", "--x"):
            self.write_file(name, b"x")
        self.send_files("[a,b]", "top", "--", "--x")
        self.assertEqual(set(read_tree(self.inbox)), {"[a,b]", "top", "--x"})

    def test_standard_input_spans_messages(self) -> None:
        text = "0123456789" * 300_000
        self.send_files("-", "--name=logs/today", stdin=text)
        self.assertTrue((self.inbox / "logs/today").read_text() == text)

    def test_only_overwrite_replaces_a_different_file(self) -> None:
        for size in (10, 3 * MIB):
            self.write_file(f"{size}", b"a" * size)
            self.send_files(f"{size}")
            self.send_files(f"{size}")
            self.write_file(f"{size}", b"b" + b"a" * (size - 1))
            records = self.send_files(f"{size}", "--remove", status=1)
            self.assertEqual(records[0]["rejection_code"], FILE_EXISTS)
            self.assertEqual((self.inbox / f"{size}").read_bytes()[0], ord("a"))
        self.assertEqual(self.receiver.stop(), 0)
        self.start_receiver("--directory=inbox", "--overwrite")
        self.send_files("10", "--remove")
        self.assertEqual((self.inbox / "10").read_bytes()[0], ord("b"))
        self.assertFalse((self.directory / "10").exists())

    def test_names_cannot_leave_the_directory(self) -> None:
        outside = self.directory / "outside"
        outside.mkdir()
        self.inbox.mkdir()
        (self.inbox / "link").symlink_to(outside)
        (self.inbox / "file_link").symlink_to(outside / "x")
        names = [b"../x", b"../../outside/x", b"a/../../gw2/x", b"", b".", b"a//b", b"a/"]
        names += [b"a\0b", b"a\nb", b"link/x", b"file_link", bytes(outside / "x")]
        for name in names:
            with self.subTest(name):
                self.assertEqual(self.send_message(encode_part(name, b"x"), 1), UNUSABLE_NAME)
        self.assertEqual(read_tree(outside), {})
        self.assertEqual(sorted(os.listdir(self.inbox.parent)), [".partial", ".receipts", "gw1"])
        self.send_message(encode_part(b"valid", b"x"), 0)
        self.assertEqual(read_tree(self.inbox), {"valid": b"x"})

    def test_truncated_header_is_rejected(self) -> None:
        self.assertEqual(self.send_message(encode_part(b"x", b"")[:30], 1), MALFORMED_PART)

    def test_repeated_last_part_is_judged_by_the_digest(self) -> None:
        self.assertEqual(self.send_message(encode_part(b"x", b"abcd", 2), 1), MISSING_PART)
        (self.inbox / "x").write_bytes(b"abcd")
        self.send_message(encode_part(b"x", b"abcd", 2), 0)
        self.assertEqual(self.send_message(encode_part(b"x", b"ABcd", 2), 1), MISSING_PART)

    def test_message_without_header_is_named_by_its_identifier(self) -> None:
        self.send_message(b"payload", 0)
        [(name, content)] = read_tree(self.inbox).items()
        self.assertRegex(name, "^[0-9a-f]{32}-[0-9]{12}$")
        self.assertEqual(content, b"payload")

    def test_unsendable_files_fail_without_stopping_the_rest(self) -> None:
        self.write_file("source/large", bytes(4 * MIB + 1))
        self.write_file("source/largest", bytes(4 * MIB))
        os.mkfifo(self.directory / "source/fifo")
        records = self.send_files("--raw", "source", status=1)
        outcomes = {record["name"]: record["outcome"] for record in records[:-1]}
        self.assertEqual(
            outcomes, {"fifo": "not_sent", "large": "not_sent", "largest": "delivered"}
        )

    def test_storage_failure_delays_the_confirmation(self) -> None:
        obstacle = self.write_file("inbox/gw1", b"not a directory")
        self.write_file("x", b"x")
        sender = self.start_sender("x")
        self.receiver.wait_for_error("retrying")
        self.send_files("x", name="gw2")
        self.assertIsNone(sender.child.poll())
        obstacle.unlink()
        self.assertEqual(sender.child.wait(TIMEOUT), 0)
        self.assertEqual(read_tree(self.inbox), {"x": b"x"})

    def test_file_above_the_size_limit_is_rejected_and_leaves_nothing(self) -> None:
        self.receiver.stop()
        self.start_receiver("--directory=inbox", prefix=["prlimit", f"--fsize={3 * MIB}"])
        self.write_file("large", bytes(6 * MIB))
        self.write_file("small", b"x")
        records = self.send_files("large", "small", status=1)
        self.assertEqual([record["outcome"] for record in records[:2]], ["rejected", "delivered"])
        self.assertEqual(read_tree(self.inbox), {"small": b"x"})
        self.assertEqual(read_tree(self.directory / "inbox/.partial"), {})

    def test_doctor_does_not_disturb_a_running_sender_of_the_same_name(self) -> None:
        sender = self.start_sender("-", "--name=x", "--outbox=out")
        assert sender.child.stdin
        sender.child.stdin.write(bytes(2 * MIB))
        wait_until(lambda: list(self.directory.glob("inbox/.partial/gw1/*")))
        self.run_command("doctor", *self.list_sender_options())
        sender.child.communicate(timeout=TIMEOUT)
        self.assertEqual((sender.child.returncode, sender.read_errors()), (0, ""))

    def test_transfer_survives_a_killed_receiver(self) -> None:
        content = random.Random(2).randbytes(12 * MIB)
        sender = self.start_sender("-", "--name=x")
        assert sender.child.stdin
        for offset in range(0, len(content), 4 * MIB):
            sender.child.stdin.write(content[offset : offset + 4 * MIB])
            wait_until(lambda: list(self.directory.glob("inbox/.partial/gw1/*")))
            self.receiver.kill()
            self.receiver = self.start_receiver("--directory=inbox")
        sender.child.communicate(timeout=TIMEOUT)
        self.assertEqual(sender.child.returncode, 0, sender.read_output())
        self.assertTrue(read_tree(self.inbox) == {"x": content})

    def test_signal_in_the_middle_of_a_file_is_a_failure(self) -> None:
        sender = self.start_sender("-", "--name=x")
        assert sender.child.stdin
        sender.child.stdin.write(bytes(2 * MIB))
        wait_until(lambda: list(self.directory.glob("inbox/.partial/gw1/*")))
        sender.child.send_signal(signal.SIGINT)
        self.assertEqual(sender.child.wait(TIMEOUT), 1)
        self.assertEqual(sender.find_records("file")[0]["outcome"], "not_sent")
        self.assertEqual(read_tree(self.inbox), {})

    def test_watch_sends_and_removes_visible_files(self) -> None:
        hidden = self.write_file("spool/.incomplete", b"later")
        first = self.write_file("spool/first", b"first")
        sender = self.start_sender("--watch", "--remove", "spool")
        wait_until(lambda: not first.exists())
        self.assertEqual(read_tree(self.inbox), {"first": b"first"})
        second = hidden.rename(hidden.with_name("second"))
        wait_until(lambda: not second.exists())
        self.assertEqual(read_tree(self.inbox), {"first": b"first", "second": b"later"})
        self.assertEqual(sender.stop(), 0)

    def test_outbox_resumes_and_both_stores_can_be_inspected(self) -> None:
        self.receiver.stop()
        records = self.send_files("-", "--name=x", "--outbox=out", "--timeout=1s", status=1)
        self.assertEqual(records[0]["outcome"], "pending")
        self.assertIn("agg: 1 pending", self.run_command("inspect", "out").stdout)
        header, pending = self.run_command("inspect", "--export", "out").stdout.splitlines()
        self.assertEqual(header.split(",")[4], "state")
        self.assertEqual(pending.split(",")[4], "pending")

        self.start_receiver("--directory=inbox")
        self.assertEqual(self.send_files("--outbox=out")[-1]["recovered_messages"], 1)
        self.assertEqual(read_tree(self.inbox), {"x": b""})
        self.assertIn("agg: 0 pending", self.run_command("inspect", "out").stdout)
        receipts = self.run_command("inspect", "--export", "inbox/.receipts").stdout.splitlines()
        self.assertEqual(receipts[1].split(",")[1:5], [*pending.split(",")[1:4], "consumed"])
        summary = self.run_command("inspect", "inbox/.receipts").stdout
        self.assertIn("gw1: 1 messages settled in 1 streams", summary)
        self.assertIn("neither", self.run_command("inspect", "pki", status=2).stderr)
