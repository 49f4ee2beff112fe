"""A message that expires in the socket of a paused receiver is not handed over."""

import contextlib
import signal
import socket
import sys
import threading
import time
from pathlib import Path

from command_case import TIMEOUT, wait_until
from endpoint_case import EndpointCase

PROLOGUE = """
import os, signal, sys, time, pullwire
address, credentials = sys.argv[1], pullwire.Credentials.load_files(*sys.argv[2:])
"""
RECEIVER_SCRIPT = """
receiver = pullwire.Receiver(credentials, listen=[address], receipts=pullwire.IN_MEMORY)
print("listening", flush=True)
while True:
    if (message := receiver.receive(1)) is not None:
        print("tag", message.tag, flush=True)
        message.consume()
"""
# It stops before it can withdraw the message. On TCP, its packets until then advance the kernel's
# timestamp of the message.
SENDER_SCRIPT = """
sender = pullwire.Sender(credentials, outbox=pullwire.IN_MEMORY)
connection = sender.connect("agg", [address])
for _ in range(10):
    connection.send(b"x", tag=1)
    sender.flush(60)
print("flushed", flush=True)
while not os.path.exists("paused"):
    time.sleep(0.01)
connection.send(b"x", tag=2, expires_at=time.time() + 8)
time.sleep(7)
signal.raise_signal(signal.SIGSTOP)
connection.send(b"x", tag=3)
sender.flush(60)
"""


def wait_until_stopped(process):
    """Waits for every thread: one that still ran could read or withdraw the message."""
    tasks = Path(f"/proc/{process.child.pid}/task")
    wait_until(lambda: all("State:\tT" in path.read_text() for path in tasks.glob("*/status")))


def copy_stream(source, destination):
    with contextlib.suppress(OSError), source:
        while data := source.recv(65536):
            destination.sendall(data)
        destination.shutdown(socket.SHUT_RDWR)


def relay_connections(listener, address):
    with contextlib.suppress(OSError):
        while True:
            pair = listener.accept()[0], socket.create_connection(address)
            for arguments in (pair, pair[::-1]):
                threading.Thread(target=copy_stream, args=arguments, daemon=True).start()


class PausedReceiverTest(EndpointCase):
    def start_endpoint(self, script, address, name, expected_output):
        process = self.start_program(
            sys.executable, "-c", PROLOGUE + script, address, *self.list_pem_files(name)
        )
        process.wait_for_output(lambda: expected_output in process.read_output())
        return process

    def check_expiry(self, address):
        receiver = self.start_endpoint(RECEIVER_SCRIPT, self.address, "agg", "listening")
        sender = self.start_endpoint(SENDER_SCRIPT, address, "gw1", "flushed")
        receiver.child.send_signal(signal.SIGSTOP)
        wait_until_stopped(receiver)
        self.write_file("paused", b"")
        wait_until_stopped(sender)
        time.sleep(5)
        receiver.child.send_signal(signal.SIGCONT)
        # A cancellation in the same read would hide the fault.
        time.sleep(1)
        sender.child.send_signal(signal.SIGCONT)
        receiver.wait_for_output(lambda: "tag 3" in receiver.read_output())
        self.assertNotIn("tag 2", receiver.read_output())

    def test_udp_path(self):
        self.check_expiry(self.address)

    def start_tcp_relay(self, address):
        """Returns an address that reaches `address` only over TCP."""
        host, port = address.split(":")
        listener = self.enterContext(socket.create_server((host, int(port) + 1)))
        arguments = listener, (host, int(port))
        threading.Thread(target=relay_connections, args=arguments, daemon=True).start()
        return f"{host}:{int(port) + 1}"

    def test_tcp_path(self):
        self.check_expiry(self.start_tcp_relay(self.address))

    def test_tcp_path_of_a_running_sender(self):
        # The message races with its cancellation in each receiver, so the test pauses several.
        receivers, connections = [], []
        for port in range(7510, 7526, 2):
            address = f"{self.address.split(':')[0]}:{port}"
            receivers.append(self.start_endpoint(RECEIVER_SCRIPT, address, "agg", "listening"))
            connections.append(self.open_sender().connect("agg", [self.start_tcp_relay(address)]))
            for _ in range(10):
                connections[-1].send(bytes(2000), tag=1)
                connections[-1].flush(TIMEOUT)
        for receiver, connection in zip(receivers, connections):
            receiver.child.send_signal(signal.SIGSTOP)
            wait_until_stopped(receiver)
            connection.send(bytes(2000), tag=2, expires_at=time.time() + 2)
        time.sleep(5)
        for receiver, connection in zip(receivers, connections):
            receiver.child.send_signal(signal.SIGCONT)
            connection.send(b"x", tag=3)
            receiver.wait_for_output(lambda: "tag 3" in receiver.read_output())
            self.assertNotIn("tag 2", receiver.read_output())
