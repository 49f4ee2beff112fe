"""A file keeps the id under which a release before 0.3.0 has handed it over."""

import hashlib
import sqlite3
import time
from contextlib import closing
from pathlib import Path

from transfer_case import MIB, TransferCase


def hash_fields(*fields: bytes) -> bytes:
    return hashlib.sha256(b"".join(b"%d:%s" % (len(item), item) for item in fields)).digest()[:16]


class LegacyIdTest(TransferCase):
    def compute_legacy_identity(self, path: Path, is_raw: bool) -> bytes:
        """Implements the formula of release 0.2.0."""
        status, name = path.stat(), path.name.encode()
        portable = b"%d %d %d" % (status.st_ino, status.st_size, status.st_mtime_ns)
        birth_time = int(self.run_program("stat", "--format=%.9W", path).stdout.replace(".", ""))
        tail = hash_fields(name, portable, b"%d" % birth_time)[8:]
        if not is_raw:
            return (hash_fields(name, portable)[:8] + tail).hex().encode() + name
        content = hash_fields(hashlib.sha256(path.read_bytes()).digest())[4:8]
        identity = (int.from_bytes(tail, "little") % 2**57) ^ int.from_bytes(content, "little")
        return b"%d" % (7 << 60 | identity << 3 | 3)

    def check_legacy_id_is_kept(self, size: int, *options: str) -> None:
        path = self.write_file("x", bytes(size))
        identity = self.compute_legacy_identity(path, "--raw" in options)
        legacy_id = hash_fields(identity, hashlib.sha256(bytes(size)).digest()).hex() + "-0"
        self.start_receiver("--directory=inbox").stop()
        row = hash_fields(b"gw1", identity), int(time.time())
        with closing(sqlite3.connect(self.directory / "inbox/.receipts/files.db")) as history:
            with history:
                history.execute("INSERT INTO files VALUES (?, ?, '', 0, '')", row)
        receiver = self.start_script("true", "--directory=inbox")
        for _ in range(2):
            self.send_files(path, *options)
        self.send_files(self.write_file("new/x", bytes(size)), *options)
        receiver.stop()
        results = [(item["id"], item["redelivered"]) for item in receiver.find_records("file")]
        self.assertEqual(results[:2], [(legacy_id, True)] * 2)
        self.assertNotEqual(results[2][0], legacy_id)
        self.assertFalse(results[2][1])

    def test_file_of_one_part_keeps_its_id(self) -> None:
        self.check_legacy_id_is_kept(10)

    def test_file_of_several_parts_keeps_its_id(self) -> None:
        self.check_legacy_id_is_kept(3 * MIB)

    def test_raw_file_keeps_its_id(self) -> None:
        self.check_legacy_id_is_kept(10, "--raw")
