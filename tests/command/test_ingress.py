"""`pullwire ingress`, in network namespaces: gateway --- wan --- router --- lan --- aggregator"""

import ctypes
import json
import random
import re
import socket
import unittest
from concurrent.futures import ThreadPoolExecutor

from command_case import COMMAND, TIMEOUT, Record, wait_until
from namespace_case import NamespaceCase

IPV4_HOST, IPV6_HOST = "10.0.2.2", "fd00:2::2"
PORT = 7400
MARKED, GRANTED, HANDSHAKE = 0x7B, 0x5B, 0xE0
TRIMMED_SIZE = 64
UDP_SEGMENT = 103
SO_SNDBUFFORCE, SO_RCVBUFFORCE = 32, 33


def make_payloads(first_byte: int, count: int, size: int = 1200) -> list[bytes]:
    generator = random.Random(count)
    return [bytes([first_byte]) + generator.randbytes(size - 1) for _ in range(count)]


def can_load_bpf_programs() -> bool:
    with open("/proc/self/status") as status, open("/proc/self/uid_map") as uid_map:
        capabilities = int(status.read().split("CapEff:")[1].split()[0], 16)
        cap_sys_admin = 1 << 21
        return bool(capabilities & cap_sys_admin) and uid_map.read().split()[2] == "4294967295"


@unittest.skipUnless(can_load_bpf_programs(), "loading a BPF program needs root")
class IngressTest(NamespaceCase):
    enter_options = ()

    def setUp(self) -> None:
        super().setUp()
        for host in ("gateway", "router", "aggregator"):
            self.create_namespace(host, "unshare", "--net")
        self.run_script(
            "router",
            "cd /proc/sys/net; echo 1 > ipv4/ip_forward; echo 1 > ipv6/conf/all/forwarding",
        )
        for host, link, subnet in (("gateway", "wan", 1), ("aggregator", "lan", 2)):
            self.run_script(
                "router",
                f"ip link add {link} type veth peer name {link} netns {self.process_ids[host]}",
            )
            for namespace, suffix in (("router", 1), (host, 2)):
                neighbour = f"{3 - suffix} lladdr 02:00:00:00:00:0{3 - suffix} dev {link}"
                self.run_script(
                    namespace,
                    f"ip link set {link} address 02:00:00:00:00:0{suffix} up",
                    f"ip address add 10.0.{subnet}.{suffix}/24 dev {link}",
                    f"ip address add fd00:{subnet}::{suffix}/64 dev {link} nodad",
                    f"ip neighbour add 10.0.{subnet}.{neighbour}",
                    f"ip neighbour add fd00:{subnet}::{neighbour}",
                )
            for namespace in ("router", host):
                wait_until(lambda: "state UP" in self.run_script(namespace, f"ip link show {link}"))
            self.run_script(
                host,
                f"ip route add 10.0.0.0/16 via 10.0.{subnet}.1",
                f"ip route add fd00::/16 via fd00:{subnet}::1",
            )

    def run_ingress(self, action: str, *options: str, status: int = 0) -> str:
        arguments = [COMMAND, "ingress", action, "lan", *options]
        result = self.run_program(*self.enter_host("router"), *map(str, arguments), status=status)
        return result.stderr if status else result.stdout

    def install_rule(self, *options: str, destination: str = str(PORT), status: int = 0) -> str:
        settings = ["--link-rate=1Mbit", "--link-buffer=16MiB", "--threshold=32KiB"]
        return self.run_ingress(
            "install", f"--to={destination}", *settings, *options, status=status
        )

    def read_rule(self) -> Record:
        return dict(json.loads(self.run_ingress("show", "--json")))

    def dump_configuration(self) -> str:
        hooks = (f"tc filter show dev lan {hook}" for hook in ("ingress", "egress"))
        text = self.run_script("router", "tc qdisc show dev lan", *hooks)
        return re.sub(r"direct_packets_stat \d+", "", text)

    def open_socket(self, host: str, family: int) -> socket.socket:
        def open_in_namespace() -> socket.socket:
            with open(f"/proc/{self.process_ids[host]}/ns/net") as namespace:
                assert ctypes.CDLL(None).setns(namespace.fileno(), 0) == 0
            return socket.socket(family, socket.SOCK_DGRAM)

        # `setns` moves only the calling thread.
        with ThreadPoolExecutor() as executor:
            return self.enterContext(executor.submit(open_in_namespace).result())

    def open_flow(self, host: str, port: int = PORT) -> tuple[socket.socket, socket.socket]:
        family = socket.AF_INET6 if ":" in host else socket.AF_INET
        sender, receiver = (self.open_socket(name, family) for name in ("gateway", "aggregator"))
        receiver.bind((host, port))
        receiver.settimeout(TIMEOUT)
        receiver.setsockopt(socket.SOL_SOCKET, SO_RCVBUFFORCE, 2**24)
        sender.setsockopt(socket.SOL_SOCKET, SO_SNDBUFFORCE, 2**27)
        sender.connect((host, port))
        return sender, receiver

    def send_batch(self, sender: socket.socket, payloads: list[bytes]) -> None:
        segment_size = bytes(ctypes.c_uint16(len(payloads[0])))
        sender.sendmsg(payloads, [(socket.SOL_UDP, UDP_SEGMENT, segment_size)])

    def fill_queue(self, sender: socket.socket, first_byte: int = GRANTED) -> None:
        """Queues 96 s of the link, which outlasts a test."""
        for _ in range(200):
            self.send_batch(sender, make_payloads(first_byte, 50))

    def expect_payloads(self, receiver: socket.socket, expected: list[bytes]) -> None:
        """Skips the granted packets of `fill_queue`."""
        received: list[bytes] = []
        while len(received) < len(expected):
            if (payload := receiver.recv(2000))[0] != GRANTED:
                received.append(payload)
        self.assertCountEqual(received, expected)

    def test_trims_marked_packets_with_and_without_checksum_offload(self) -> None:
        self.install_rule()
        # The router now completes each checksum, and the aggregator's kernel verifies it.
        self.run_script("router", "ethtool --offload lan tx off")
        flows = [self.open_flow(host) for host in (IPV4_HOST, IPV6_HOST)]
        self.fill_queue(flows[0][0])
        payloads = make_payloads(MARKED, 10) + make_payloads(MARKED, 1, TRIMMED_SIZE + 1)
        for offload, ip_options in (("on", b""), ("off", b""), ("off", b"\x01" * 8)):
            self.run_script("gateway", f"ethtool --offload wan tx {offload}")
            flows[0][0].setsockopt(socket.SOL_IP, socket.IP_OPTIONS, ip_options)
            for sender, receiver in flows:
                for payload in payloads:
                    sender.send(payload)
                self.expect_payloads(receiver, [payload[:TRIMMED_SIZE] for payload in payloads])
        rule = self.read_rule()
        self.assertEqual((rule["marked_packets"], rule["trimmed_packets"]), (66, 66))
        self.assertEqual(rule["queues"]["data"]["dropped_packets"], 0)
        # The qdisc charged the trimmed length, with 42, 50 or 62 bytes of headers.
        expected_size = 66 * TRIMMED_SIZE + 22 * 42 + 11 * 50 + 33 * 62
        self.assertEqual(rule["queues"]["headers"]["sent_bytes"], expected_size)

    def test_trims_each_segment_of_a_batch_unless_one_is_granted(self) -> None:
        self.install_rule()
        self.run_script("router", "ethtool --offload lan tx off")
        flows = [self.open_flow(host) for host in (IPV4_HOST, IPV6_HOST)]
        self.fill_queue(flows[0][0])
        for sender, receiver in flows:
            self.send_batch(sender, make_payloads(MARKED, 3) + make_payloads(GRANTED, 1))
            self.send_batch(sender, make_payloads(HANDSHAKE, 2))
            for last_size in (1200, 700, TRIMMED_SIZE):
                payloads = make_payloads(MARKED, 20) + make_payloads(MARKED, 1, last_size)
                self.send_batch(sender, payloads)
                self.expect_payloads(receiver, [payload[:TRIMMED_SIZE] for payload in payloads])
        self.assertEqual(self.read_rule()["trimmed_packets"], 2 * 3 * 21)

    def test_last_segment_below_the_trimmed_size_arrives_intact(self) -> None:
        self.install_rule()
        self.run_script("router", "ethtool --offload lan tx off")
        for sender, receiver in map(self.open_flow, (IPV4_HOST, IPV6_HOST)):
            payloads = make_payloads(MARKED, 2) + make_payloads(MARKED, 1, 41)
            self.send_batch(sender, make_payloads(GRANTED, 50))
            self.send_batch(sender, payloads)
            self.assertIn(payloads[-1], [receiver.recv(2000) for _ in range(53)])

    def test_queue_of_other_destinations_causes_no_trimming(self) -> None:
        self.install_rule(destination=f"[{IPV6_HOST}]:{PORT}")
        self.fill_queue(self.open_flow(IPV4_HOST)[0], MARKED)
        self.fill_queue(self.open_flow(IPV6_HOST, PORT + 1)[0], MARKED)
        sender, receiver = self.open_flow(IPV6_HOST)
        payloads = make_payloads(MARKED, 20)
        for payload in payloads:
            sender.send(payload)
        self.expect_payloads(receiver, payloads)
        rule = self.read_rule()
        self.assertEqual((rule["marked_packets"], rule["trimmed_packets"]), (20, 0))
        self.assertGreater(rule["queues"]["other"]["queued_bytes"], rule["threshold"])

    def test_burst_overflows_only_the_header_queue_and_trimming_ends_after_it(self) -> None:
        self.run_ingress("install", f"--to={IPV4_HOST}:{PORT}", "--link-rate=4Mbit")
        sender, _ = self.open_flow(IPV4_HOST)

        def count_dropped_headers() -> int:
            self.fill_queue(sender, MARKED)
            return int(self.read_rule()["queues"]["headers"]["dropped_packets"])

        def is_marked_packet_forwarded() -> bool:
            trimmed_count = self.read_rule()["trimmed_packets"]
            self.send_batch(sender, make_payloads(MARKED, 1))
            return bool(self.read_rule()["trimmed_packets"] == trimmed_count)

        wait_until(count_dropped_headers)
        self.send_batch(sender, make_payloads(GRANTED, 20))
        wait_until(is_marked_packet_forwarded)
        queues = self.read_rule()["queues"]
        self.assertEqual([queues[name]["dropped_packets"] for name in ("data", "other")], [0, 0])

    def test_second_installation_replaces_the_first_and_removal_restores_the_default(self) -> None:
        original = self.dump_configuration()
        self.assertIn("lan has no ingress rule", self.run_ingress("show", status=1))
        self.install_rule()
        text = self.run_ingress(
            "install", "--to=7401", f"--to={IPV4_HOST}:7402", "--link-rate=100Gbit", "--share=80"
        )
        self.assertIn(f"80% is guaranteed for UDP to 7401, {IPV4_HOST}:7402", text)
        self.assertIn(
            "rate 20Gbit ceil 100Gbit", self.run_script("router", "tc class show dev lan")
        )
        rule = self.read_rule()
        self.assertEqual((rule["link_buffer"], rule["threshold"]), (62_500_000, 15_625_000))
        self.assertIn("removed", self.run_ingress("remove"))
        self.assertIn("lan has no ingress rule", self.run_ingress("remove"))
        self.assertEqual(self.dump_configuration(), original)

    def test_operator_qdisc_is_deleted_only_with_replace(self) -> None:
        self.run_script("router", "tc qdisc add dev lan root handle 1: htb")
        original = self.dump_configuration()
        self.assertRegex(self.install_rule(status=1), "qdisc htb 1:.*--replace")
        self.run_ingress("remove")
        self.assertEqual(self.dump_configuration(), original)
        self.install_rule("--replace")
        self.assertNotIn("htb 1:", self.dump_configuration())

    def test_operator_filters_are_kept(self) -> None:
        self.run_script("router", "tc qdisc add dev lan ingress")
        self.assertIn("has an ingress qdisc", self.install_rule("--replace", status=1))
        self.run_script("router", "tc qdisc delete dev lan ingress")
        for hook in ("ingress", "egress"):
            self.install_rule()
            self.run_script("router", f"tc filter add dev lan {hook} prio 2 u32 match u8 0 0")
            self.run_ingress("remove")
            self.assertIn("u32", self.run_script("router", f"tc filter show dev lan {hook}"))
        self.run_script("router", "tc filter add dev lan egress prio 1 u32 match u8 0 0")
        original = self.dump_configuration()
        self.install_rule()
        self.run_ingress("remove")
        self.assertEqual(self.dump_configuration(), original)

    def test_incomplete_rule_is_reported_and_can_be_installed_again(self) -> None:
        for qdisc, expected in (("root", "lacks a queue"), ("clsact", "lacks its bpf filter")):
            self.install_rule()
            self.run_script("router", f"tc qdisc delete dev lan {qdisc}")
            self.assertIn(expected, self.run_ingress("show", status=1))

    def test_failed_installation_changes_nothing(self) -> None:
        self.install_rule()
        original = self.dump_configuration()
        for options, expected in (
            ("--link-rate=1Gbit", "--to needs 1 to 256"),
            ("--to=7400", "--link-rate needs"),
            ("--to=65536 --link-rate=1Gbit", '"65536" is neither a port'),
            ("--to=agg:7400 --link-rate=1Gbit", '"agg:7400" is neither a port'),
            ("--to=7400 --link-rate=1Gbit --share=100", "--share needs 1 to 99 percent"),
            ("--to=7400 --link-rate=1Gbit --link-buffer=1000", "--link-buffer needs"),
            ("--to=7400 --link-rate=1Gbit --threshold=1MiB", "--threshold needs"),
        ):
            self.assertIn(expected, self.run_ingress("install", *options.split(), status=2))
        unprivileged = [*self.enter_host("router"), "unshare", "--user", str(COMMAND), "ingress"]
        result = self.run_program(
            *unprivileged, "install", "lan", "--to=7400", "--link-rate=1Gbit", status=1
        )
        self.assertIn("run this command as root", result.stderr)
        result = self.run_program(*unprivileged, "show", "eth9", status=2)
        self.assertIn('"eth9" does not exist', result.stderr)
        self.assertEqual(self.dump_configuration(), original)
