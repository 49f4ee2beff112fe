"""`send` and `receive` on unusual file systems, descriptors and limits."""

import errno
import fcntl
import os
import shutil
import signal
import struct
import subprocess
from pathlib import Path

from command_case import (
    COMMAND,
    TIMEOUT,
    CommandCase,
    inject_faults,
    parse_records,
    read_tree,
    wait_until,
)

MIB = 2**20
WITHOUT_NOREPLACE = f"renameat2:0:{errno.EINVAL}"


class EnvironmentTest(CommandCase):
    def setUp(self) -> None:
        super().setUp()
        self.inbox = self.directory / "inbox/gw1"
        self.write_file("x", b"x")

    def list_receiver_arguments(self, *arguments: str) -> list[str]:
        options = ["--credentials=pki/agg", f"--listen={self.address}", "--directory=inbox"]
        return [str(COMMAND), "receive", *options, *arguments]

    def test_file_system_without_rename_noreplace(self) -> None:
        prefix = inject_faults(WITHOUT_NOREPLACE)
        self.run_program(*prefix, COMMAND, "cert", "issue", "gw3")
        self.start_receiver("--directory=inbox", prefix=prefix)
        self.send_files("x")
        self.assertEqual(self.send_files("-", "--name=x", status=1)[0]["bytes"], 0)
        self.assertEqual(read_tree(self.inbox), {"x": b"x"})
        self.assertEqual(read_tree(self.directory / "inbox/.partial"), {})

    def test_link_that_a_crash_left_does_not_change_the_published_file(self) -> None:
        prefix = inject_faults(WITHOUT_NOREPLACE, "unlinkat:1:kill")
        receiver = self.start_receiver("--directory=inbox", prefix=prefix)
        sender = self.start_sender("x")
        receiver.child.wait(TIMEOUT)
        (self.inbox / "x").rename(self.directory / "taken")
        self.write_file("taken", b"edited")
        self.start_receiver("--directory=inbox")
        self.assertEqual(sender.wait_for_exit(), 0)
        self.assertEqual((self.directory / "taken").read_bytes(), b"edited")

    def test_file_and_every_directory_are_synced_before_the_confirmation(self) -> None:
        (self.inbox / "a").mkdir(parents=True)
        prefix = inject_faults("fsync:0:print", "renameat2:0:print")
        receiver = self.start_receiver("--directory=inbox", prefix=prefix)
        self.send_files("-", "--name=a/x")
        records = parse_records(receiver.read_output())
        events = [record["event"] for record in records]
        paths = [record["path"] if record["event"] == "fsync" else "" for record in records]
        rename_index = events.index("renameat2")
        self.assertRegex(" ".join(paths[:rename_index]), r"/\.partial/gw1/\w+")
        expected = {str(self.inbox / "a"), str(self.inbox), str(self.inbox.parent)}
        self.assertEqual(expected - set(paths[rename_index : events.index("file")]), set())

    def test_receiver_starts_on_a_full_disk_and_frees_it(self) -> None:
        self.start_receiver("--directory=full").stop()
        (self.directory / "inbox").mkdir()
        script = (
            "mount -t tmpfs -osize=16m none inbox && cp -a full/. inbox &&"
            " mkdir -p inbox/.partial/gw2 &&"
            ' { cat /dev/zero > inbox/.partial/gw2/abandoned; exec "$@"; }'
        )
        prefix = ["unshare", "--map-root-user", "--mount", "sh", "-c", script, "sh"]
        self.start_receiver("--directory=inbox", "--partial-timeout=2s", prefix=prefix)
        self.send_files("x", "--timeout=50s")

    def test_sender_directory_may_be_a_mount_point(self) -> None:
        self.inbox.mkdir(parents=True)
        script = 'mount -t tmpfs none inbox/gw1 && exec "$@"'
        prefix = ["unshare", "--map-root-user", "--mount", "sh", "-c", script, "sh"]
        receiver = self.start_receiver("--directory=inbox", prefix=prefix)
        self.write_file("large", b"x" * 3 * MIB)
        self.send_files("x", "large", "--timeout=20s")
        mounted = Path(f"/proc/{receiver.child.pid}/root{self.inbox}")
        self.assertTrue(read_tree(mounted) == {"x": b"x", "large": b"x" * 3 * MIB})
        self.assertEqual(read_tree(self.directory / "inbox/.partial"), {})

    def test_file_gets_the_group_of_a_setgid_directory(self) -> None:
        groups = [1] if os.geteuid() == 0 else sorted(set(os.getgroups()) - {os.getegid()})
        if not groups:
            self.skipTest("this user is in only one group")
        self.inbox.mkdir(parents=True)
        os.chown(self.inbox, -1, groups[0])
        self.inbox.chmod(0o2775)
        self.start_receiver("--directory=inbox")
        self.send_files("-", "--name=a/x")
        self.assertEqual((self.inbox / "a/x").stat().st_gid, groups[0])

    def test_file_gets_the_default_access_list_of_its_directory(self) -> None:
        # The owner, a named user, the group, the mask and the others.
        entries = [(1, 7, 0), (2, 4, os.getuid()), (4, 5, 0), (0x10, 7, 0), (0x20, 0, 0)]
        value = struct.pack("<I", 2) + b"".join(struct.pack("<HHI", *entry) for entry in entries)
        self.inbox.mkdir(parents=True)
        os.setxattr(self.inbox, "system.posix_acl_default", value)
        self.start_receiver("--directory=inbox")
        self.send_files("x")
        self.assertIn("system.posix_acl_access", os.listxattr(self.inbox / "x"))

    def test_directory_may_be_created_again(self) -> None:
        receiver = self.start_receiver("--directory=inbox")
        self.send_files("x")
        (self.directory / "inbox").rename(self.directory / "old")
        shutil.rmtree(self.directory / "old")
        self.send_files("x", "--timeout=20s")
        self.assertEqual(read_tree(self.inbox), {"x": b"x"})
        self.assertIn("gw1", self.run_command("inspect", "inbox/.receipts").stdout)
        self.assertEqual(receiver.stop(), 0)

    def test_few_descriptors_suffice(self) -> None:
        prefix = ["prlimit", "--nofile=64"]
        self.start_receiver("--directory=inbox", prefix=prefix)
        for index in range(300):
            self.write_file(f"source/{index % 100}/{index}", b"x")
        sender = self.start_sender("source", "--timeout=50s", prefix=prefix)
        self.assertEqual(sender.wait_for_exit(), 0)
        self.assertEqual(len(read_tree(self.inbox)), 300)

    def test_abandoned_partial_file_expires(self) -> None:
        receiver = self.start_receiver("--directory=inbox", "--partial-timeout=1s")
        sender = self.start_sender("-")
        sender.write_input(bytes(2 * MIB))
        receiver.wait_for_error("expired")
        sender.kill()
        wait_until(lambda: not list(self.directory.glob("inbox/.partial/gw1/*")))

    def test_kernel_without_udp_gro(self) -> None:
        prefix = inject_faults(f"UDP_GRO:0:{errno.ENOPROTOOPT}")
        self.start_receiver("--directory=inbox", prefix=prefix)
        self.assertEqual(self.start_sender("x", prefix=prefix).wait_for_exit(), 0)

    def test_no_file_gets_a_closed_standard_descriptor(self) -> None:
        closing = ["sh", "-c", 'exec "$@" <&- >&- 2>&-', "sh"]
        receiver = self.start_program(*closing, *self.list_receiver_arguments())
        self.send_files("x")
        for descriptor in range(3):
            self.assertEqual(
                os.readlink(f"/proc/{receiver.child.pid}/fd/{descriptor}"), "/dev/null"
            )
        self.assertEqual(receiver.stop(), 0)
        sender = self.start_sender("-", prefix=["sh", "-c", 'exec "$@" <&-', "sh"])
        self.assertEqual(sender.wait_for_exit(), 1)
        self.assertIn("read standard input", sender.read_output())

    def start_with_full_output(self, *arguments: str) -> subprocess.Popen[bytes]:
        read_end, write_end = os.pipe()
        self.addCleanup(os.close, read_end)
        os.write(write_end, bytes(fcntl.fcntl(write_end, fcntl.F_SETPIPE_SZ, 4096)))
        process = subprocess.Popen(
            arguments, cwd=self.directory, stdout=write_end, stderr=write_end
        )
        os.close(write_end)
        self.addCleanup(process.wait)
        self.addCleanup(process.kill)
        return process

    def test_full_output_stops_neither_the_receiver_nor_its_program(self) -> None:
        program = ["--", "sh", "-c", "head -c 3000000 /dev/zero >&2"]
        receiver = self.start_with_full_output(
            *self.list_receiver_arguments("--allow=gw1", *program)
        )
        self.send_files("x", "--timeout=20s", name="gw2", status=1)
        self.send_files("x", "--timeout=20s")
        receiver.send_signal(signal.SIGTERM)
        # It reports the results that it could not write.
        self.assertEqual(receiver.wait(TIMEOUT), 1)

    def test_full_output_stops_no_watching_sender(self) -> None:
        self.start_receiver("--directory=inbox")
        paths = [self.write_file(f"source/{index}", b"x") for index in range(3)]
        options = [*self.list_sender_options(), "--verbose", "--watch", "--remove", "source"]
        sender = self.start_with_full_output(str(COMMAND), "send", *options)
        wait_until(lambda: not any(path.exists() for path in paths))
        sender.send_signal(signal.SIGTERM)
        self.assertEqual(sender.wait(TIMEOUT), 1)
