"""Known issues of the library, on loopback."""

import contextlib

import pullwire
from command_case import SOURCE_DIRECTORY, TIMEOUT, wait_until
from endpoint_case import EndpointCase
from expected_failure import check_known_issue, poll_condition
from pullwire import EventKind, ReceiverAddress, sql

MIB = 2**20
OLD_STORE = SOURCE_DIRECTORY / "tests/store/fixtures/sqlite-v1-evicted.db"


def has_event(endpoint: pullwire.Sender | pullwire.Receiver, kind: EventKind) -> bool:
    return any(event.kind is kind for event in endpoint.poll_events())


def count_pending_messages(sender: pullwire.Sender) -> int:
    return sum(entry.pending_messages for entry in sender.get_statistics().connections)


def consume_messages(receiver: pullwire.Receiver, failing_tag: int | None = None) -> list[int]:
    """Consumes the available messages and returns their tags, but releases `failing_tag`."""
    tags = []
    while message := receiver.receive(0.01):
        if message.tag == failing_tag:
            message.release(1)
        else:
            tags.append(message.tag)
            message.consume()
    return tags


def try_drain(sender: pullwire.Sender, receiver: pullwire.Receiver) -> bool:
    consume_messages(receiver)
    return count_pending_messages(sender) == 0


class EndpointTest(EndpointCase):
    def setUp(self) -> None:
        super().setUp()
        self.host = self.address.split(":")[0]
        self.run_command("cert", "issue", "agg2")
        self.members = [
            ReceiverAddress("agg", [self.address]),
            ReceiverAddress("agg2", [f"{self.host}:7501"]),
        ]

    def open_member(
        self, member: ReceiverAddress, database: str = "ledger.db"
    ) -> pullwire.Receiver:
        store = sql.open_receipt_store(sql.Sqlite(self.directory / database))
        credentials = self.load_credentials(member.name)
        receiver = pullwire.Receiver(credentials, listen=member.addresses, receipts=store)
        self.addCleanup(self.close_endpoint, receiver)
        return receiver

    def test_python_loop_reorders_after_exception(self) -> None:
        receiver = self.open_receiver()
        connection = self.open_sender().connect("agg", [self.address])
        for tag in (1, 2, 3):
            connection.send(b"x", tag=tag)
        attempts = []
        while len(attempts) < 4:
            with contextlib.suppress(OSError):
                for message in wait_until(lambda: receiver.receive_batch(0.05)):
                    attempts.append(message.tag)
                    if len(attempts) == 1:
                        raise OSError("injected")
                    message.consume()
        check_known_issue(attempts[1:] == [1, 2, 3], f"the commits are {attempts[1:]}")

    def test_removed_member_after_store_change(self) -> None:
        receivers = [self.open_member(member) for member in self.members]
        sender = self.open_sender(outbox=self.directory / "outbox")
        group = sender.connect_group("ledger", self.members)
        wait_until(lambda: all(entry.connected for entry in sender.get_statistics().connections))
        for receiver in receivers:
            receiver.close(TIMEOUT)
        for key in range(20):
            group.send(b"x", key=key)
        sender.release_outbox()
        receiver = self.open_member(self.members[0], "empty.db")
        sender = self.open_sender(outbox=self.directory / "outbox")
        sender.connect_group("ledger", self.members[:1])

        def acknowledge_and_drain() -> bool:
            sender.poll_events()
            receiver.poll_events()
            receiver.acknowledge_lost_receipts("gw1")
            return try_drain(sender, receiver)

        is_drained = poll_condition(acknowledge_and_drain)
        check_known_issue(is_drained, f"{count_pending_messages(sender)} of 20 stay pending")

    def test_keyless_send_waits_for_member(self) -> None:
        receivers = [self.open_member(member) for member in self.members]
        sender = self.open_sender()
        group = sender.connect_group("ledger", self.members)
        keys = {group.get_member_index(key): key for key in range(64)}
        for tag in range(1, 5):
            group.send(bytes(4 * MIB), tag=tag, key=keys[0])
        for tag in range(5, 15):
            group.send(bytes(2048), tag=tag, key=keys[1])

        def is_writable() -> bool:
            for receiver in receivers:
                consume_messages(receiver, failing_tag=1)
            pullwire.acknowledge_all(sender.poll_completions(0))
            return has_event(sender, EventKind.WRITABLE)

        check_known_issue(
            group.try_send(bytes(2048), tag=15) or poll_condition(is_writable),
            f"no `writable`, with {count_pending_messages(sender)} of 14 messages pending",
        )

    def test_unordered_waits_in_backlog(self) -> None:
        receiver = self.open_receiver(receipts=self.directory / "receipts")
        sender = self.open_sender(outbox=self.directory / "outbox")
        connection = sender.connect("agg", [self.address])
        for tag in range(1, 21):
            connection.send(bytes(MIB), tag=tag)
        connection.send(b"x", tag=100, ordered=False)
        is_delivered = poll_condition(lambda: 100 in consume_messages(receiver, failing_tag=1))
        check_known_issue(is_delivered, "the unordered message waits for a failing ordered one")
