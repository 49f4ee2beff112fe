"""A base class for tests whose hosts are network namespaces of the test's own."""

import os

from command_case import CommandCase


class NamespaceCase(CommandCase):
    # Further options of `nsenter`.
    enter_options: tuple[str, ...] = ("--user", "--preserve-credentials")

    def setUp(self) -> None:
        super().setUp()
        self.process_ids: dict[str, int] = {}

    def create_namespace(self, host: str, *prefix: str) -> None:
        script = (
            "ip link set lo up; echo 0 > /proc/sys/net/ipv6/conf/default/accept_dad;"
            " echo ready; exec cat"
        )
        process = self.start_program(*prefix, "sh", "-ec", script)
        process.wait_for_output(process.read_output)
        self.process_ids[host] = process.child.pid

    def enter_host(self, host: str) -> list[str]:
        path = f"PATH={os.environ['PATH']}:/usr/sbin"
        target = f"--target={self.process_ids[host]}"
        return ["nsenter", target, "--net", *self.enter_options, "env", path]

    def run_script(self, host: str, *lines: str) -> str:
        return self.run_program(*self.enter_host(host), "sh", "-ec", "\n".join(lines)).stdout
