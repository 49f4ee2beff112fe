"""Receivers that are distant, have moved, or have lost their store."""

import select
import socket
import time
from collections import deque
from ipaddress import IPv4Address
from unittest import mock

import pullwire
from command_case import BIN_DIRECTORY, Process, wait_until
from endpoint_case import EndpointCase
from pullwire import EventKind
from test_receipt_store import DictionaryStore

SESSION_ID_BYTES = slice(1, 7)


def consume_messages(receiver: pullwire.Receiver) -> list[int]:
    messages = receiver.receive_batch(0.01)
    tags = [message.tag for message in messages]
    for message in messages:
        message.consume()
    return tags


class ReconnectTest(EndpointCase):
    def setUp(self) -> None:
        super().setUp()
        self.host = self.address.split(":")[0]

    def start_gateway(self, standby_address: str) -> Process:
        """It resolves names with the file `hosts`."""
        self.write_file("nsswitch.conf", b"hosts: files\n")
        script = (
            'for name in hosts nsswitch.conf; do mount --bind $name /etc/$name; done; exec "$@"'
        )
        return self.start_program(
            *("unshare", "--map-root-user", "--mount", "sh", "-ec", script, "sh"),
            *(BIN_DIRECTORY / "durable_gateway", *self.list_pem_files("gw1")),
            *("outbox", "100000", "10", "agg", "primary.test:7502", "agg", standby_address),
        )

    def test_standby_is_not_resolved_with_the_primary(self) -> None:
        # Like `self.host`, these addresses depend on the process ID.
        addresses = [self.host, str(IPv4Address(self.host) - 2**22)]
        hosts = self.write_file("hosts", f"{self.host:15} primary.test standby.test\n".encode())
        store = DictionaryStore()
        standbys = []
        for host in addresses:
            self.address = f"{host}:7500"
            standbys.append(self.open_receiver(receipts=store))
        gateway = self.start_gateway("standby.test:7500")

        def find_current_standby() -> int:
            """Returns the index of the one that gets messages after those that are queued."""
            wait_until(lambda: not any(map(consume_messages, standbys)))
            indexes: list[int] = []
            while len(indexes) < 30:
                indexes += gateway.wait_for_output(
                    lambda: [index for index in (0, 1) if consume_messages(standbys[index])]
                )
            return indexes[-1]

        def keeps_session() -> bool:
            index = find_current_standby()
            with socket.socket(type=socket.SOCK_DGRAM) as primary:
                primary.bind((addresses[1 - index], 7502))
                with hosts.open("r+") as file:
                    file.write(f"{addresses[1 - index]:15}")
                # A probe at the new address shows that the primary's name was resolved again.
                wait_until(lambda: select.select([primary], [], [], 0)[0])
            return find_current_standby() == index

        # A timeout on a busy host can also end the session, but not at every attempt.
        wait_until(keeps_session)

    def test_primary_address_is_resolved_again(self) -> None:
        hosts = self.write_file("hosts", f"{self.host:15} primary.test\n".encode())
        store = DictionaryStore()
        standby = self.open_receiver(receipts=store)
        gateway = self.start_gateway(self.address)
        gateway.wait_for_output(lambda: max(consume_messages(standby), default=0) > 30)
        # Like `self.host`, this address depends on the process ID.
        new_host = str(IPv4Address(self.host) - 2**22)
        with hosts.open("r+") as file:
            file.write(f"{new_host:15}")
        self.address = f"{new_host}:7502"
        primary = self.open_receiver(receipts=store)

        def has_returned() -> bool:
            consume_messages(standby)
            return bool(consume_messages(primary))

        wait_until(has_returned)

    def test_sender_with_one_address_leaves_a_receiver_without_its_store(self) -> None:
        stores = [DictionaryStore(), DictionaryStore()]
        stores[1].rows, stores[1].lock = stores[0].rows, stores[0].lock
        self.open_receiver(receipts=stores[0])
        second = pullwire.Receiver(
            self.load_credentials("agg"), listen=[f"{self.host}:7502"], receipts=stores[1]
        )
        self.addCleanup(self.close_endpoint, second)
        balancer = self.enterContext(socket.socket(type=socket.SOCK_DGRAM))
        balancer.bind((self.host, 7501))
        sender = self.open_sender(udp_only=True)
        connection = sender.connect("agg", [f"{self.host}:7501"])
        handshake_port = 7500
        session_ports: dict[bytes, int] = {}
        sender_address = None
        events: list[pullwire.Event] = []

        def forward_datagrams() -> None:
            nonlocal sender_address
            while select.select([balancer], [], [], 0)[0]:
                datagram, source = balancer.recvfrom(65536)
                if source[1] in (7500, 7502):
                    balancer.sendto(datagram, sender_address)
                    continue
                sender_address = source
                port = handshake_port
                if not datagram[0] & 0x80:
                    # A session's packets go to the receiver that had the handshakes at its start.
                    port = session_ports.setdefault(datagram[SESSION_ID_BYTES], handshake_port)
                balancer.sendto(datagram, (self.host, port))
            events.extend(sender.poll_events())

        def find_events(kind: EventKind) -> list[pullwire.Event]:
            forward_datagrams()
            return [event for event in events if event.kind is kind]

        wait_until(lambda: find_events(EventKind.CONNECTED) and session_ports)
        handshake_port = 7502
        with mock.patch.object(stores[0], "begin_transaction", side_effect=OSError("injected")):
            [event] = wait_until(lambda: find_events(EventKind.DISCONNECTED))
            self.assertIn("cannot reach its receipt store", str(event.error))
            connection.send(b"x", tag=1)
            tags = wait_until(lambda: forward_datagrams() or consume_messages(second))
        self.assertEqual(tags, [1])

    def test_long_round_trip_connects(self) -> None:
        one_way_delay = 2.3
        self.open_receiver()
        relay = self.enterContext(socket.socket(type=socket.SOCK_DGRAM))
        relay.bind((self.host, 7501))
        sender = self.open_sender(udp_only=True)
        sender.connect("agg", [f"{self.host}:7501"])
        # Like a NAT, the relay has one upstream socket for each source address.
        upstreams: dict[tuple[str, int], socket.socket] = {}
        sources: dict[socket.socket, tuple[str, int]] = {}
        queue: deque[tuple[float, socket.socket, bytes, tuple[str, int]]] = deque()

        def forward_and_check() -> bool:
            while readable := select.select([relay, *sources], [], [], 0)[0]:
                datagram, source = readable[0].recvfrom(65536)
                due_time = time.monotonic() + one_way_delay
                if readable[0] is not relay:
                    queue.append((due_time, relay, datagram, sources[readable[0]]))
                    continue
                if source not in upstreams:
                    upstreams[source] = self.enterContext(socket.socket(type=socket.SOCK_DGRAM))
                    sources[upstreams[source]] = source
                queue.append((due_time, upstreams[source], datagram, (self.host, 7500)))
            while queue and queue[0][0] <= time.monotonic():
                _, output, datagram, destination = queue.popleft()
                output.sendto(datagram, destination)
            return any(event.kind is EventKind.CONNECTED for event in sender.poll_events())

        wait_until(forward_and_check)
