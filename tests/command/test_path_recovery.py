"""Faults after which a sender must find the path that still works."""

import re

from command_case import COMMAND, inject_faults, wait_until
from network_case import FILE_SIZE, LAN_ADDRESS, NetworkCase


class PathRecoveryTest(NetworkCase):
    def stop_first_router(self, router_address: str, destination: str) -> None:
        """Also waits for the gateway's kernel to move its route to `destination` to wan1."""
        timer_files = "/proc/sys/net/ipv[46]/neigh/wan0/retrans_time_ms"
        self.fail_provider("gateway0")
        self.run_script("internet", f"ip address delete {router_address} dev gateway0")
        self.run_script(
            "gateway",
            f"echo 100 | tee {timer_files}",
            "ip neighbor flush dev wan0",
        )
        probe = [
            f"bash -c 'echo > /dev/udp/{destination}/9' || true",
            f"ip neighbor show dev wan0; ip route get {destination}",
        ]
        wait_until(lambda: re.search("(?s)FAILED.*wan1", self.run_script("gateway", *probe)))
        self.run_script("gateway", f"echo 1000 | tee {timer_files}")

    def test_recovered_provider_is_used(self) -> None:
        self.add_default_route("gateway1", 100)
        self.start_aggregator()
        self.start_gateway("10.0.3.2")
        self.transfer_file()
        self.wait_for_uplinks("wan0", "wan1")
        self.stop_first_router("10.0.1.1/24", "10.0.3.2")
        self.transfer_file()
        self.run_script(
            "internet",
            "ip address add 10.0.1.1/24 dev gateway0",
            "nft flush set inet firewall dead_inputs; nft flush set inet firewall dead_outputs",
        )
        self.fail_provider("gateway1")
        self.transfer_file()

    def test_ipv6_backup_is_used_from_the_start(self) -> None:
        self.add_default_route("gateway1", 200)
        self.start_aggregator()
        self.stop_first_router("fd00:1::1/64", "fd00:3::2")
        self.start_gateway("[fd00:3::2]", "--udp-only")
        self.transfer_file()

    def test_ipv6_metric_does_not_apply_to_ipv4(self) -> None:
        self.run_script(
            "gateway",
            "ip route append default via 10.0.2.1 metric 100",
            "ip route append default via fd00:2::1 metric 200",
        )
        self.start_aggregator()
        self.start_gateway("10.0.3.2")

        def transfer_and_check() -> bool:
            self.transfer_file()
            sizes = [self.count_sent_bytes("gateway", name) for name in ("wan0", "wan1")]
            # A backup carries payload too, after a timeout on a busy host.
            return sizes[1] > max(FILE_SIZE, sizes[0] / 5)

        wait_until(transfer_and_check)

    def test_tcp_fallback_reaches_another_receiver(self) -> None:
        self.address = "0.0.0.0:7501"
        prefix = self.enter_without_privileges("aggregator")
        other_receiver = self.start_receiver(
            "--directory=other", "--accept-lost-receipts", prefix=prefix
        )
        self.start_aggregator()
        self.start_gateway("10.0.3.2")
        self.transfer_file()
        self.wait_for_uplinks("wan0")
        self.run_script(
            "internet",
            "nft 'add chain inet firewall balancing { type nat hook prerouting priority -100; }'",
            "nft add rule inet firewall balancing tcp dport 7500 dnat ip to 10.0.3.2:7501",
            "nft add rule inet firewall forwarding udp length gt 500 drop",
        )
        self.write_file("last", bytes(20_000)).rename(self.directory / "spool/last")
        wait_until(lambda: other_receiver.find_records("file"))

    def test_stalled_provider_does_not_block_other_replies(self) -> None:
        self.add_default_route("aggregator1", 200)
        self.address = "10.0.4.2:7500"
        options = ["--listen=0.0.0.0:7500", "--credentials=pki/agg"]
        # The 10,000 replies that fill a buffer of 8 MiB take a minute if the CPUs are busy.
        prefix = [*self.enter_host("aggregator"), *inject_faults("SO_SNDBUF:0:ignore")]
        self.start_program(*prefix, COMMAND, "bench", *options)
        # The permanent neighbor entry keeps the kernel from moving the default route.
        self.run_script(
            "aggregator",
            "ip neighbor replace 10.0.3.1 dev wan0 lladdr 02:00:00:00:00:01",
            "tc qdisc add dev wan0 root handle 1: htb default 1",
            "tc class add dev wan0 parent 1: classid 1:1 htb rate 8bit quantum 1500",
            "tc qdisc add dev wan0 parent 1:1 pfifo limit 100000",
        )
        prefix = self.enter_host("gateway")
        options = [*self.list_sender_options("gw2"), "--rate=5000", "--duration=300s"]
        self.start_program(*prefix, COMMAND, "bench", *options)

        def is_send_buffer_full() -> bool:
            sockets = self.run_script("aggregator", "ss --udp --all --numeric --memory")
            sizes = re.findall(r",t(\d+),tb(\d+)", sockets)
            return any(int(size) >= int(capacity) for size, capacity in sizes)

        wait_until(is_send_buffer_full)
        for host in ("10.0.4.2", LAN_ADDRESS):
            self.address = f"{host}:7500"
            sender = self.start_sender(
                "--raw", "--udp-only", self.write_file("x", b"x"), prefix=prefix
            )
            self.assertEqual(sender.wait_for_exit(), 0)
