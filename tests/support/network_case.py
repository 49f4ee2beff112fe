"""A base class for tests of hosts with two providers, in network namespaces of the test's own.

    gateway --- wan0, wan1 --- internet --- wan0, wan1 --- aggregator
       `------------------------- lan --------------------------'

The internet translates the gateway's IPv4 addresses, and drops packets whose source address
belongs to another link.
"""

import json
import os
from pathlib import Path

from command_case import COMMAND, Process, Record, parse_records, wait_until
from namespace_case import NamespaceCase

# Each link's subnet number. The host has .2 and ::2, the internet .1 and ::1.
SUBNETS = {"gateway0": 1, "gateway1": 2, "aggregator0": 3, "aggregator1": 4}
LAN_ADDRESS = "10.0.9.2"
FILE_SIZE = 2**20
FIREWALL = """
table inet firewall {
  set dead_inputs { type ifname; }
  set dead_outputs { type ifname; }
  set unfiltered { type ifname; }
  chain forwarding {
    type filter hook forward priority 0
    iifname @dead_inputs drop
    oifname @dead_outputs drop
    iifname != @unfiltered fib saddr . iif oif missing drop
  }
  chain translation {
    type nat hook postrouting priority 100
    ip saddr 10.0.1.2 snat ip to 10.0.101.1
    ip saddr 10.0.2.2 snat ip to 10.0.102.1
  }
}
"""


class NetworkCase(NamespaceCase):
    def setUp(self) -> None:
        super().setUp()
        self.file_count = 0
        self.create_namespace("internet", "unshare", "--map-root-user", "--net")
        for host in ("gateway", "aggregator"):
            self.create_namespace(host, *self.enter_host("internet"), "unshare", "--net")
            self.set_reverse_path_filter(host, 2)
        for link in SUBNETS:
            self.create_link(link)
        self.run_script(
            "internet",
            "cd /proc/sys/net; echo 1 > ipv4/ip_forward; echo 1 > ipv6/conf/all/forwarding",
            f"nft '{FIREWALL}'",
        )
        self.run_script(
            "gateway",
            f"ip link add lan type veth peer name lan netns {self.process_ids['aggregator']}",
            "ip address add 10.0.9.1/24 dev lan; ip link set lan up",
        )
        self.run_script(
            "aggregator", f"ip address add {LAN_ADDRESS}/24 dev lan; ip link set lan up"
        )
        self.add_default_route("gateway0", 100)
        self.add_default_route("aggregator0", 100)
        (self.directory / "spool").mkdir()

    def create_link(self, link: str) -> None:
        host, interface, subnet = link[:-1], f"wan{link[-1]}", SUBNETS[link]
        self.run_script(
            "internet",
            f"ip link add {link} type veth peer name {interface} netns {self.process_ids[host]}",
        )
        for namespace, name, suffix in (("internet", link, 1), (host, interface, 2)):
            self.run_script(
                namespace,
                f"ip address add 10.0.{subnet}.{suffix}/24 dev {name}",
                f"ip address add fd00:{subnet}::{suffix}/64 dev {name}",
                f"ip link set {name} up",
            )

    def add_default_route(self, link: str, metric: int) -> None:
        options, subnet = f"dev wan{link[-1]} metric {metric}", SUBNETS[link]
        self.run_script(
            link[:-1],
            f"ip route append default via 10.0.{subnet}.1 {options}",
            f"ip route append default via fd00:{subnet}::1 {options}",
        )

    def set_reverse_path_filter(self, host: str, mode: int) -> None:
        self.run_script(host, f"echo {mode} > /proc/sys/net/ipv4/conf/all/rp_filter")

    def add_to_firewall(self, link: str, *set_names: str) -> None:
        for name in set_names:
            self.run_script("internet", f"nft add element inet firewall {name} {{ {link} }}")

    def fail_provider(self, link: str) -> None:
        """The link keeps its carrier and its routes."""
        self.add_to_firewall(link, "dead_inputs", "dead_outputs")

    def count_sent_bytes(self, host: str, interface: str) -> int:
        links = json.loads(self.run_script(host, f"ip -json -stats link show {interface}"))
        return int(links[0]["stats64"]["tx"]["bytes"])

    def enter_without_privileges(self, host: str) -> list[str]:
        return [*self.enter_host(host), "unshare", "--user"]

    def start_aggregator(self, listen_address: str = "[::]:7500") -> None:
        self.address = listen_address
        self.start_receiver("--directory=inbox", prefix=self.enter_without_privileges("aggregator"))

    def start_gateway(self, host: str, *arguments: str) -> Process:
        self.address = f"{host}:7500"
        options = ["--watch", "--remove", "--metrics=127.0.0.1:7401", *arguments, "spool"]
        return self.start_sender(*options, prefix=self.enter_without_privileges("gateway"))

    def transfer_file(self) -> None:
        self.file_count += 1
        name, content = f"file{self.file_count}", os.urandom(FILE_SIZE)
        self.write_file(name, content).rename(self.directory / "spool" / name)
        path: Path = self.directory / "inbox/gw1" / name
        wait_until(path.exists)
        self.assertTrue(path.read_bytes() == content)

    def read_paths(self) -> list[Record]:
        output = self.run_script("gateway", f"{COMMAND} top --once --json --interval=100ms")
        return list(parse_records(output)[0]["peers"][0]["paths"])

    def wait_for_uplinks(self, *expected: str) -> None:
        def list_usable_uplinks() -> list[str]:
            return sorted(path["uplink"] for path in self.read_paths() if path["usable"])

        wait_until(lambda: list_usable_uplinks() == list(expected))

    def run_doctor(self, status: int, *arguments: str) -> str:
        command = [str(COMMAND), "doctor", *self.list_sender_options(), *arguments]
        return self.run_program(*self.enter_host("gateway"), *command, status=status).stdout
