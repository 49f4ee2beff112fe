"""Known issues in which a working path is not used."""

import re

from command_case import COMMAND
from expected_failure import check_known_issue, poll_condition
from network_case import FILE_SIZE, NetworkCase


class PathTest(NetworkCase):
    def try_transfer(self, name: str = "last") -> bool:
        self.write_file(name, bytes(20_000)).rename(self.directory / "spool" / name)
        return poll_condition((self.directory / "inbox/gw1" / name).exists)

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
        poll_condition(lambda: re.search("(?s)FAILED.*wan1", self.run_script("gateway", *probe)))
        self.run_script("gateway", f"echo 1000 | tee {timer_files}")

    def test_recovered_provider_never_used(self) -> None:
        self.add_default_route("gateway1", 100)
        self.start_aggregator()
        self.start_gateway("10.0.3.2")
        self.transfer_file()
        self.wait_for_uplinks("wan0", "wan1")
        self.stop_first_router("10.0.1.1/24", "10.0.3.2")
        self.try_transfer("during_outage")
        self.run_script(
            "internet",
            "ip address add 10.0.1.1/24 dev gateway0",
            "nft flush set inet firewall dead_inputs; nft flush set inet firewall dead_outputs",
        )
        self.fail_provider("gateway1")
        check_known_issue(self.try_transfer(), "no delivery, although wan0 works again")

    def test_ipv6_backup_never_used(self) -> None:
        self.add_default_route("gateway1", 200)
        self.start_aggregator()
        self.stop_first_router("fd00:1::1/64", "fd00:3::2")
        self.start_gateway("[fd00:3::2]", "--udp-only")
        check_known_issue(self.try_transfer(), "no delivery, although wan1 works")

    def test_ipv6_metric_idles_ipv4_uplink(self) -> None:
        self.run_script(
            "gateway",
            "ip route append default via 10.0.2.1 metric 100",
            "ip route append default via fd00:2::1 metric 200",
        )
        self.start_aggregator()
        self.start_gateway("10.0.3.2")

        def transfer_and_check() -> bool:
            self.transfer_file()
            return self.count_sent_bytes("gateway", "wan1") > FILE_SIZE

        is_used = any(transfer_and_check() for _ in range(8))
        check_known_issue(is_used, "wan1 carries no payload, although its IPv4 metric is equal")

    def test_balanced_tcp_fallback_stalls(self) -> None:
        self.address = "0.0.0.0:7501"
        prefix = self.enter_without_privileges("aggregator")
        other_receiver = self.start_receiver("--directory=other", prefix=prefix)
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
        is_delivered = self.try_transfer() or other_receiver.find_records("file")
        check_known_issue(is_delivered, "no delivery, although TCP reaches a receiver")

    def test_stalled_provider_blocks_replies(self) -> None:
        self.add_default_route("aggregator1", 200)
        self.address = "10.0.4.2:7500"
        options = ["--listen=0.0.0.0:7500", "--credentials=pki/agg"]
        self.start_program(*self.enter_host("aggregator"), COMMAND, "bench", *options)
        # The permanent neighbor entry keeps the kernel from moving the default route.
        self.run_script(
            "aggregator",
            "ip neighbor replace 10.0.3.1 dev wan0 lladdr 02:00:00:00:00:01",
            "tc qdisc add dev wan0 root handle 1: htb default 1",
            "tc class add dev wan0 parent 1: classid 1:1 htb rate 8bit quantum 1500",
            "tc qdisc add dev wan0 parent 1:1 pfifo limit 100000",
        )
        prefix = self.enter_host("gateway")
        options = [*self.list_sender_options("gw2"), "--rate=5000", "--duration=60s"]
        self.start_program(*prefix, COMMAND, "bench", *options)

        def is_send_buffer_full() -> bool:
            sockets = self.run_script("aggregator", "ss --udp --all --numeric --memory")
            sizes = re.findall(r",t(\d+),tb(\d+)", sockets)
            return any(int(size) >= int(capacity) for size, capacity in sizes)

        poll_condition(is_send_buffer_full)
        sender = self.start_sender("--raw", self.write_file("x", b"x"), prefix=prefix)
        has_outcome = poll_condition(lambda: sender.find_records("file"), 5)
        check_known_issue(has_outcome, "no outcome, although the aggregator's wan1 works")
