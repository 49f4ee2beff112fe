"""Writes the stores that tests/store/released_stores_test.cpp opens, with the imported pullwire.

Usage: write_fixture.py PKI_DIRECTORY OUTPUT_DIRECTORY HISTORY directory|sqlite|CONNECTION_STRING

HISTORY names a method `write_HISTORY` below. A PostgreSQL database must be empty. The PKI directory
has credentials for sender.test, receiver.test and second.test.
"""

import contextlib
import re
import shutil
import subprocess
import sys
import threading
import time
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import pullwire
import pullwire.sql

TIMEOUT = 10.0
YEAR_2200 = 7_258_118_400.0


def wait_for_event(endpoint: pullwire.Sender | pullwire.Receiver, kind: pullwire.EventKind) -> None:
    deadline = time.monotonic() + TIMEOUT
    while all(event.kind != kind for event in endpoint.poll_events()):
        assert time.monotonic() < deadline, f"no event {kind} in {TIMEOUT} s"
        time.sleep(0.01)


def close_without_drain(endpoint: pullwire.Sender | pullwire.Receiver) -> None:
    with contextlib.suppress(pullwire.Timeout):
        endpoint.close(0)


class FixtureWriter:
    def __init__(self, pki_directory: Path, output_directory: Path, store: str) -> None:
        self.pki_directory = pki_directory
        self.output_directory = output_directory
        self.store = store
        self.is_postgres = store not in ("directory", "sqlite")
        self.outbox = output_directory / "outbox"

    def load_credentials(self, name: str) -> pullwire.Credentials:
        directory = self.pki_directory / name
        return pullwire.Credentials.load_files(
            directory / "certificate.pem",
            directory / "private_key.pem",
            directory / "authority.pem",
        )

    def open_receiver(self, name: str = "receiver.test", **options: Any) -> pullwire.Receiver:
        receipts: Any = self.output_directory / "receipts"
        if self.store == "sqlite":
            receipts = pullwire.sql.open_receipt_store(pullwire.sql.Sqlite(f"{receipts}.db"))
        elif self.is_postgres:
            receipts = pullwire.sql.open_receipt_store(pullwire.sql.Postgres(self.store))
        credentials = self.load_credentials(name)
        return pullwire.Receiver(credentials, listen=["127.0.0.1:0"], receipts=receipts, **options)

    def open_sender(self) -> pullwire.Sender:
        credentials = self.load_credentials("sender.test")
        return pullwire.Sender(credentials, outbox=self.outbox, explicit_acknowledgement=True)

    def dump_database(self, *options: str) -> str:
        command = ["pg_dump", "--inserts", "--no-owner", *options, self.store]
        return subprocess.run(command, check=True, capture_output=True, text=True).stdout

    def query_database(self, text: str) -> str:
        command = ["psql", "--tuples-only", "--command", text, self.store]
        return subprocess.run(command, check=True, capture_output=True, text=True).stdout

    @contextlib.contextmanager
    def restore_afterwards(self, pattern: str) -> Iterator[None]:
        """Rolls back the changes that the block makes to the paths which match `pattern`."""
        backup = self.output_directory / "backup"
        backup.mkdir()
        paths = list(self.output_directory.glob(pattern))
        if not paths:
            dump = self.dump_database("--clean")
            yield
            subprocess.run(["psql", "--quiet", self.store], input=dump, text=True, check=True)
        else:
            subprocess.run(["cp", "-a", *paths, backup], check=True)
            yield
            subprocess.run(["rm", "-r", *self.output_directory.glob(pattern)], check=True)
            subprocess.run(["cp", "-a", *backup.iterdir(), self.output_directory], check=True)
        shutil.rmtree(backup)

    def settle_messages(self, tags: range) -> None:
        """Starts both ends. The receiver rejects the even tags, and consumes the others."""
        with self.open_receiver() as receiver, self.open_sender() as sender:
            connection = sender.connect("receiver.test", receiver.get_addresses())
            for tag in tags:
                connection.send(b"settled", tag=tag)
                message = receiver.receive(TIMEOUT)
                assert message
                message.consume() if tag % 2 else message.reject(7, "even")
                connection.flush(TIMEOUT)
                pullwire.acknowledge_all(sender.poll_completions(TIMEOUT))

    def leave_report(self, kind: pullwire.EventKind) -> None:
        """Leaves the report unacknowledged at both ends, and the tags 7 and 8 pending."""
        receiver, sender = self.open_receiver(explicit_acknowledgement=True), self.open_sender()
        connection = sender.connect("receiver.test", receiver.get_addresses())
        wait_for_event(sender, kind)
        wait_for_event(receiver, kind)
        receiver.close(TIMEOUT)
        for tag in (7, 8):
            connection.send(b"pending", tag=tag)
        close_without_drain(sender)

    def write_pending(self) -> None:
        """Tag 1 has an unacknowledged outcome in the outbox, and the tags 2 to 43 are pending.

        The receiver has consumed tag 2 with a reply, and rejected tag 3. Each byte of a payload is
        its tag.
        """
        receiver = self.open_receiver(audit=pullwire.AuditOptions(self.output_directory / "audit"))
        sender = self.open_sender()
        connection = sender.connect("receiver.test", receiver.get_addresses())
        for tag in range(1, 44):
            payload = bytes([tag]) * (100 if tag % 2 else 2**20)
            connection.send(payload, tag=tag, headers=[pullwire.Header("currency", "EUR")])
        first, second, third = (receiver.receive(TIMEOUT) for _ in range(3))
        assert first and second and third
        first.consume(b"first")
        # An event ends a poll early.
        while not sender.poll_completions(TIMEOUT):
            sender.poll_events()
        close_without_drain(sender)
        second.consume(b"second")
        third.reject(7, "third")
        receiver.close(TIMEOUT)

    def write_settled(self) -> None:
        """The tags 1 to 6 were settled and acknowledged, in three starts."""
        for first_tag in (1, 3, 5):
            self.settle_messages(range(first_tag, first_tag + 2))

    def write_receipts_lost(self) -> None:
        """The store was restored to its state before the tags 4 to 6."""
        self.settle_messages(range(1, 4))
        with self.restore_afterwards("receipts*"):
            self.settle_messages(range(4, 7))
        self.leave_report(pullwire.EventKind.RECEIPTS_LOST)

    def write_outbox_behind(self) -> None:
        """The outbox was restored to its state before the tags 4 to 6."""
        self.settle_messages(range(1, 4))
        with self.restore_afterwards("outbox"):
            self.settle_messages(range(4, 7))
        self.leave_report(pullwire.EventKind.OUTBOX_BEHIND)

    def write_group(self) -> None:
        """The group "ledger" has the tags 1 to 20 settled, and 21 to 44 pending.

        The key of a message is its tag modulo 10. Tag 41 has expired, 42 is cancelled, 43 expires
        in the year 2200, and 44 has no key.
        """
        names = ("receiver.test", "second.test")
        receivers = [self.open_receiver(name) for name in names]
        members = [
            pullwire.ReceiverAddress(name, receiver.get_addresses())
            for name, receiver in zip(names, receivers)
        ]
        sender = self.open_sender()
        group = sender.connect_group("ledger", members)
        for tag in range(1, 21):
            group.send(b"settled", tag=tag, key=tag % 10)
            message = receivers[group.get_member_index(tag % 10)].receive(TIMEOUT)
            assert message
            message.consume()
        sender.flush(TIMEOUT)
        pullwire.acknowledge_all(sender.poll_completions(TIMEOUT))
        for receiver in receivers:
            receiver.close(TIMEOUT)
        for tag in range(21, 41):
            group.send(b"pending", tag=tag, key=tag % 10)
        group.send(b"pending", tag=41, key=1, expires_at=time.time() + TIMEOUT)
        sender.cancel(group.send(b"pending", tag=42, key=2))
        group.send(b"pending", tag=43, key=3, expires_at=YEAR_2200)
        group.send(b"pending", tag=44)
        close_without_drain(sender)

    def write_lanes(self) -> None:
        """The group "ledger" has 8 lanes and an urgent lane, and its consumer was killed.

        The tags 1 to 20 are applied and acknowledged. Of 21 to 30, the consumer has applied some
        after the sender had closed, so their receipts are only in its unfolded log. The tags 31 to
        70 were stored offline, those of key 1 in a segment. The key of a message is its tag modulo
        4, each fifth one has high priority, and each byte of a payload is its tag.
        """
        is_open, is_waiting = threading.Event(), threading.Event()

        def apply_messages(transaction: Any, messages: Any) -> None:
            if not is_open.is_set():
                is_waiting.set()
                assert is_open.wait(TIMEOUT)
            for message in messages:
                transaction.execute("INSERT INTO ledger (tag) VALUES ($1)", message.tag)

        self.consumer = pullwire.sql.Consumer(
            self.load_credentials("receiver.test"),
            database=pullwire.sql.Postgres(self.store),
            listen=["127.0.0.1:0"],
            schema=["CREATE TABLE ledger (position BIGSERIAL, tag BIGINT)"],
            apply=apply_messages,
        )

        def send_messages(tags: range, addresses: list[str]) -> pullwire.Sender:
            credentials = self.load_credentials("sender.test")
            sender = pullwire.Sender(credentials, outbox=self.outbox)
            members = [pullwire.ReceiverAddress("receiver.test", addresses)]
            group = sender.connect_group("ledger", members, lane_count=8)
            for tag in tags:
                payload = bytes([tag]) * (1_200_000 if tag > 30 and tag % 4 == 1 else 100)
                priority = "normal" if tag % 5 else "high"
                group.send(payload, tag=tag, key=tag % 4, priority=priority)
            return sender

        addresses = self.consumer.receiver.get_addresses()
        is_open.set()
        with send_messages(range(1, 21), addresses) as sender:
            sender.flush(TIMEOUT)
            pullwire.acknowledge_all(sender.poll_completions(TIMEOUT))
        is_open.clear()
        sender = send_messages(range(21, 31), addresses)
        assert is_waiting.wait(TIMEOUT)
        close_without_drain(sender)
        is_open.set()
        while "1" not in self.query_database("SELECT max(1) FROM ledger WHERE tag > 20"):
            time.sleep(0.01)
        close_without_drain(send_messages(range(31, 71), ["127.0.0.1:9"]))


def main() -> None:
    pki_directory, output_directory, history, store = sys.argv[1:]
    writer = FixtureWriter(Path(pki_directory), Path(output_directory), store)
    writer.output_directory.mkdir(parents=True)
    getattr(writer, f"write_{history}")()
    if writer.is_postgres:
        # Comments, psql's commands and the session's settings are not needed.
        script = re.sub(r"(?m)^(--|\\|SET |SELECT pg_catalog).*\n", "", writer.dump_database())
        (writer.output_directory / "receipts.sql").write_text(re.sub(r"\n{3,}", "\n\n", script))


if __name__ == "__main__":
    main()
