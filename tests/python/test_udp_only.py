"""The option and the statistics of TCP paths."""

import socket

import pullwire
from command_case import TIMEOUT
from endpoint_case import EndpointCase


class UdpOnlyTest(EndpointCase):
    def connect_socket(self) -> None:
        host, port = self.address.split(":")
        socket.create_connection((host, int(port)), TIMEOUT).close()

    def test_receiver_accepts_tcp_by_default(self) -> None:
        self.open_receiver()
        self.connect_socket()

    def test_udp_only_endpoints_have_no_tcp(self) -> None:
        self.open_receiver(udp_only=True)
        self.assertRaises(ConnectionRefusedError, self.connect_socket)
        sender = self.open_sender(udp_only=True)
        sender.connect("agg", [self.address])
        self.wait_for_event(sender, pullwire.EventKind.CONNECTED)
        paths = sender.get_statistics().connections[0].paths
        self.assertEqual([path.tcp for path in paths], [False])
