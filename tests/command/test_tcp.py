"""Default settings behind firewalls that block, throttle or truncate UDP."""

import os
import sys
import time
import urllib.request
from concurrent.futures import ThreadPoolExecutor

from command_case import COMMAND, CommandCase, Process, parse_records, wait_until
from network_case import NetworkCase

# Keeps connections to the test's aggregator open. Every second one has half a datagram.
IDLE_CLIENTS = """
import contextlib, socket, sys
clients = [socket.create_connection(("10.0.3.2", 7500)) for _ in range(600)]
for client in clients[::2]:
    with contextlib.suppress(OSError):
        client.send(bytes([4, 0, 0x80]))
print("ready", flush=True)
sys.stdin.read()
"""


class TcpTest(NetworkCase):
    def set_filter(self, *rules: str) -> None:
        self.run_script(
            "internet",
            "nft add chain inet firewall test '{ type filter hook forward priority -1; }'",
            "nft flush chain inet firewall test",
            *(f"nft add rule inet firewall test '{rule}'" for rule in rules),
        )

    def wait_for_paths(self, *expected: str) -> None:
        def list_usable_paths() -> list[str]:
            paths = (path for path in self.read_paths() if path["usable"])
            return sorted(f"{path['uplink']} {'tcp' if path['tcp'] else 'udp'}" for path in paths)

        wait_until(lambda: list_usable_paths() == list(expected))

    def start_behind_filter(self, rule: str, host: str = "10.0.3.2") -> Process:
        self.set_filter(rule)
        self.start_aggregator()
        gateway = self.start_gateway(host)
        self.transfer_file()
        return gateway

    def test_session_moves_between_tcp_and_udp(self) -> None:
        self.start_behind_filter("meta l4proto udp drop")
        self.wait_for_paths("wan0 tcp")
        self.assertIn(f"{self.address} tcp", self.run_script("gateway", f"{COMMAND} top --once"))
        self.set_filter()
        self.transfer_file()
        self.wait_for_paths("wan0 udp")
        self.set_filter("meta l4proto udp drop")
        self.transfer_file()
        self.wait_for_paths("wan0 tcp")
        output = self.run_script("gateway", f"{COMMAND} top --once --json --interval=100ms")
        self.assertEqual(parse_records(output)[0]["peers"][0]["reconnects"], 0)

    def test_udp_is_rejected_on_ipv6(self) -> None:
        self.start_behind_filter("meta l4proto udp reject", "[fd00:3::2]")
        self.wait_for_paths("wan0 tcp")

    def test_only_udp_replies_are_dropped(self) -> None:
        self.start_behind_filter("udp sport 7500 drop")

    def test_large_packets_of_both_transports_are_dropped(self) -> None:
        self.run_script("gateway", "ip link set wan0 gso_max_segs 1")
        self.run_script("aggregator", "ip link set wan0 gso_max_segs 1")
        self.start_behind_filter("meta length > 1000 drop")

    def test_tcp_runs_beside_the_udp_path_of_another_uplink(self) -> None:
        self.add_default_route("gateway1", 100)
        self.start_behind_filter("iifname gateway1 meta l4proto udp drop")
        self.wait_for_paths("wan0 udp", "wan1 tcp")
        self.fail_provider("gateway0")
        self.transfer_file()

    def test_throttled_udp_is_bypassed(self) -> None:
        self.start_behind_filter("udp dport 7500 limit rate over 60 kbytes/second drop")
        # UDP alone would need over two minutes.
        content = os.urandom(8 * 2**20)
        self.write_file("large", content).rename(self.directory / "spool/large")
        wait_until((self.directory / "inbox/gw1/large").exists)

    def test_reset_connection_is_replaced(self) -> None:
        self.start_behind_filter("meta l4proto udp drop")
        self.set_filter(
            "meta l4proto udp drop",
            "tcp dport 7500 numgen inc mod 400 == 10 reject with tcp reset",
        )
        self.transfer_file()
        self.transfer_file()

    def test_doctor_names_the_transport(self) -> None:
        self.start_aggregator()
        self.address = "10.0.3.2:7500"
        self.set_filter("udp length > 1000 drop")
        self.assertIn("UDP passes only small packets", self.run_doctor(status=0))
        self.set_filter("meta l4proto udp drop")
        output = self.run_doctor(status=0)
        self.assertIn("the session runs over TCP", output)
        self.assertIn("UDP gets no answer", output)
        self.assertIn("no answer in", self.run_doctor(1, "--udp-only"))

    def test_doctor_tries_tcp_after_a_handshake_that_ended_on_udp(self) -> None:
        self.start_aggregator()
        self.address = "10.0.3.2:7500"
        # A first byte below 128 marks a protected packet.
        self.set_filter("udp length > 1000 @th,64,8 < 128 drop")
        output = self.run_doctor(status=0)
        self.assertIn("UDP passes only small packets", output)
        self.assertIn("the session runs over TCP", output)
        self.assertIn("no full-size packet", self.run_doctor(1, "--udp-only"))

    def test_doctor_waits_for_a_path_that_answers_after_its_timeout(self) -> None:
        self.start_aggregator()
        self.address = "10.0.3.2:7500"
        udp_rule = "udp length > 1000 @th,64,8 < 128 counter drop"
        self.set_filter(udp_rule, "tcp dport 7500 reject with tcp reset")
        with ThreadPoolExecutor() as executor:
            output = executor.submit(self.run_doctor, 0)
            listing = "nft list chain inet firewall test"
            wait_until(lambda: "packets 0 " not in self.run_script("internet", listing))
            time.sleep(3.2)
            self.set_filter(udp_rule)
            self.assertIn("the session runs over TCP", output.result())

    def test_idle_connections_do_not_exhaust_the_receiver(self) -> None:
        self.set_filter("meta l4proto udp drop")
        self.address = "[::]:7500"
        prefix = [*self.enter_without_privileges("aggregator"), "prlimit", "--nofile=256"]
        receiver = self.start_receiver("--directory=inbox", prefix=prefix)
        clients = self.start_program(
            *self.enter_host("internet"), sys.executable, "-c", IDLE_CLIENTS
        )
        clients.wait_for_output(clients.read_output)
        self.start_gateway("10.0.3.2")
        self.transfer_file()
        self.assertLess(len(os.listdir(f"/proc/{receiver.child.pid}/fd")), 128)


class SharedPortTest(CommandCase):
    def test_metrics_keep_the_port_number_of_the_receiver(self) -> None:
        receiver = self.start_receiver("--directory=inbox", f"--metrics={self.address}")
        receiver.wait_for_error("senders whose UDP is blocked cannot connect")
        self.send_files(self.write_file("file", b"content"))
        with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(
            f"http://{self.address}/metrics"
        ) as response:
            self.assertIn(b"pullwire_receiver_", response.read())
