"""Hosts with two default routes and default settings."""

import re

from command_case import wait_until
from network_case import FILE_SIZE, LAN_ADDRESS, NetworkCase


class MultihomingTest(NetworkCase):
    def check_failover(self, host: str) -> None:
        self.add_default_route("gateway1", 200)
        self.start_aggregator()
        self.start_gateway(host)
        self.transfer_file()
        self.wait_for_uplinks("wan0", "wan1")
        self.assertEqual({path["address"] for path in self.read_paths()}, {self.address})
        self.fail_provider("gateway0")
        self.transfer_file()
        self.wait_for_uplinks("wan1")

    def test_gateway_fails_over_behind_nat(self) -> None:
        self.check_failover("10.0.3.2")

    def test_gateway_fails_over_on_ipv6(self) -> None:
        self.check_failover("[fd00:3::2]")

    def test_route_with_a_higher_metric_carries_no_payload(self) -> None:
        self.add_default_route("gateway1", 200)
        self.start_aggregator()
        self.start_gateway("10.0.3.2")
        self.transfer_file()
        self.wait_for_uplinks("wan0", "wan1")
        previous_size = self.count_sent_bytes("gateway", "wan1")
        for _ in range(8):
            self.transfer_file()
        self.assertLess(self.count_sent_bytes("gateway", "wan1") - previous_size, FILE_SIZE)

    def test_route_with_the_same_metric_carries_payload(self) -> None:
        self.add_default_route("gateway1", 100)
        self.start_aggregator()
        self.start_gateway("10.0.3.2")

        def transfer_and_check() -> bool:
            self.transfer_file()
            sizes = [self.count_sent_bytes("gateway", name) for name in ("wan0", "wan1")]
            return min(sizes) > FILE_SIZE

        wait_until(transfer_and_check)

    def test_uplinks_follow_the_routes(self) -> None:
        self.start_aggregator()
        self.start_gateway("10.0.3.2")
        self.transfer_file()
        self.add_default_route("gateway1", 200)
        self.wait_for_uplinks("wan0", "wan1")
        self.run_script("gateway", "ip link delete wan0")
        self.transfer_file()
        self.wait_for_uplinks("wan1")
        self.create_link("gateway0")
        self.add_default_route("gateway0", 100)
        self.wait_for_uplinks("wan0", "wan1")
        self.run_script("gateway", "ip route add 10.0.3.0/24 via 10.0.1.1")
        self.wait_for_uplinks("wan0")
        self.run_script("gateway", "ip route delete 10.0.3.0/24")
        self.fail_provider("gateway0")
        self.transfer_file()

    def check_single_path(self, host: str, expected_uplink: str) -> None:
        self.add_default_route("gateway1", 100)
        self.add_default_route("aggregator1", 100)
        self.start_aggregator()
        self.start_gateway(host)
        self.transfer_file()
        uplinks = [path["uplink"] for path in self.read_paths() if not path["tcp"]]
        self.assertEqual(uplinks, [expected_uplink])

    def test_specific_route_is_the_only_path(self) -> None:
        self.check_single_path(LAN_ADDRESS, "lan")

    def test_policy_rule_decides_alone(self) -> None:
        self.run_script(
            "gateway",
            "ip route add default via 10.0.2.1 table 7",
            "ip rule add ipproto udp dport 7500 table 7",
        )
        self.check_single_path("10.0.3.2", "wan1")

    def test_firewall_mark_is_not_bypassed(self) -> None:
        self.run_script("gateway", "ip rule add fwmark 1 table 7")
        self.check_single_path("10.0.3.2", "wan0")

    def test_strict_reverse_path_filter_costs_only_the_second_uplink(self) -> None:
        self.set_reverse_path_filter("gateway", 1)
        self.add_default_route("gateway1", 200)
        self.start_aggregator()
        self.start_gateway("10.0.3.2")
        self.transfer_file()
        self.assertRegex(self.run_doctor(status=1), r"wan1 to .*strict reverse path")

    def test_doctor_checks_each_uplink(self) -> None:
        self.add_default_route("gateway1", 200)
        self.start_aggregator()
        self.address = "10.0.3.2:7500"
        self.fail_provider("gateway0")
        output = self.run_doctor(status=1)
        self.assertIn(f"wan0 to {self.address}: no answer", output)
        self.assertRegex(output, rf"wan1 to {re.escape(self.address)}: a packet .* acknowledged")

    def check_second_provider(self, listen_address: str, host: str) -> None:
        self.start_aggregator(listen_address)
        self.add_default_route("aggregator1", 200)
        self.fail_provider("aggregator0")
        self.start_gateway(host)
        self.transfer_file()

    def test_aggregator_answers_through_the_second_provider(self) -> None:
        self.check_second_provider("[::]:7500", "10.0.4.2")

    def test_aggregator_answers_from_a_bound_address(self) -> None:
        self.check_second_provider("10.0.4.2:7500", "10.0.4.2")

    def test_aggregator_answers_on_ipv6(self) -> None:
        self.check_second_provider("[::]:7500", "[fd00:4::2]")

    def test_aggregator_keeps_an_asymmetric_route(self) -> None:
        self.add_default_route("aggregator1", 200)
        self.add_to_firewall("aggregator1", "dead_inputs")
        self.add_to_firewall("aggregator0", "unfiltered")
        self.start_aggregator()
        self.start_gateway("10.0.4.2")
        self.transfer_file()

    def test_two_copies_of_each_reply_do_no_harm(self) -> None:
        self.add_default_route("aggregator1", 200)
        self.add_to_firewall("aggregator0", "unfiltered")
        self.start_aggregator()
        self.start_gateway("10.0.4.2")
        self.transfer_file()
