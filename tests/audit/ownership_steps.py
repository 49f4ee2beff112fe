"""Final steps for ownership, retries, reports, groups and backlogs on the disk."""

import signal
import time
from collections.abc import Callable

from cluster import SEND_BUFFER, Cluster, Conditions, Node
from directed_steps import CUT, DirectedSchedule
from journal import Record

# Seconds. Longer than any silence after which either end closes a session.
SUSPENSION_TIME = 32


class OwnershipSchedule(DirectedSchedule):
    def __init__(self, cluster: Cluster, max_wait: float, backup_age: int = 1300) -> None:
        super().__init__(cluster, max_wait, backup_age)
        self.primary, *self.standbys = cluster.aggregators
        self.network_steps += [self.fail_one_message, self.drain_disk_backlog]
        self.disk_steps += [self.resubmit_after_wipe]
        if cluster.mode != "memory":
            self.network_steps += [self.restart_without_flags]
            self.disk_steps += [self.ignore_lost_receipts, self.ignore_outbox_behind]
        if self.standbys:
            self.network_steps += [self.settle_after_takeover, self.return_from_standby]
            self.network_steps += [self.change_members, self.suspend_one_member]

    def wait_for_state(self, condition: Callable[[], object], goal: str) -> None:
        def matches(_: Record) -> bool:
            self.update_checker()
            return bool(condition())

        self.update_checker()
        self.cluster.journal.wait_for_record(self.checked_count - 1, matches, goal)

    def wait_for_handover(self, aggregator: Node, gateway: Node) -> None:
        self.cluster.journal.wait_for_record(
            len(self.cluster.journal.records),
            lambda record: record[1:3] == (aggregator.get_pid(), "handed")
            and record.fields[2] == gateway.name,
            f"a hand-over from {gateway.name} at {aggregator.name}",
        )

    def wait_for_preferred_owners(self) -> None:
        """Each connection must return to its primary by itself, and a group use every member."""
        cluster = self.cluster
        cluster.wait_for_progress(cluster.gateways)
        for gateway in cluster.gateways:
            for aggregator in cluster.aggregators if gateway is cluster.group else [self.primary]:
                self.wait_for_handover(aggregator, gateway)

    def return_from_standby(self) -> None:
        """A paused aggregator may hold SQLite's write lock, so only PostgreSQL has pauses."""
        cluster, node = self.cluster, self.random.choice(self.cluster.aggregators)
        if cluster.database and self.random.random() < 0.5:
            cluster.send_signal(node, signal.SIGSTOP)
        else:
            cluster.stop_node(node)
        cluster.wait_for_progress(cluster.gateways, 100)
        self.remove_faults()
        self.wait_for_preferred_owners()

    def settle_after_takeover(self) -> None:
        """The primary and then its successor settle messages that both hold."""
        cluster, standby = self.cluster, self.standbys[0]
        self.wait_for_preferred_owners()
        cluster.send_signal(standby, signal.SIGHUP)
        self.wait_for_kind(
            self.primary, lambda: cluster.send_signal(self.primary, signal.SIGHUP), "holding"
        )
        self.sleep_randomly()
        # What the standby holds of a group may fill its memory, so no hand-over is due.
        self.wait_for_kind(standby, lambda: self.set_conditions(CUT, self.primary), "connected")
        time.sleep(1)
        self.wait_for_kind(
            self.primary,
            lambda: cluster.send_signal(self.primary, signal.SIGHUP),
            "settle",
            "release",
        )
        self.sleep_randomly()
        cluster.send_signal(standby, signal.SIGHUP)

    def restart_without_flags(self) -> None:
        cluster = self.cluster
        # Ends the sessions that the episode's faults have left in doubt.
        self.wait_for_preferred_owners()
        cluster.wait_for_progress(cluster.gateways, 100)
        cluster.journal.write_record(0, "expect_no_flags", 1)
        self.drain_aggregators()
        self.wait_for_preferred_owners()
        cluster.journal.write_record(0, "expect_no_flags", 0)

    def fail_one_message(self) -> None:
        """While a message of the first gateway keeps failing, its unordered messages and the other
        gateways must get through."""
        cluster = self.cluster
        self.wait_for_preferred_owners()
        self.wait_for_kind(
            self.primary,
            lambda: cluster.send_signal(self.primary, signal.SIGWINCH),
            "delivery_failing",
        )
        self.sleep_randomly()
        cluster.wait_for_progress(cluster.gateways[1:], 300)
        checker = self.update_checker()
        tags = checker.processes[self.gateway.get_pid()].pending_tags
        unordered = [checker.messages[tag] for tag in tags if not checker.messages[tag].is_ordered]
        self.wait_for_state(
            lambda: all(message.confirmation_time for message in unordered),
            "outcomes of the unordered messages behind a failing one",
        )
        cluster.send_signal(self.primary, signal.SIGWINCH)

    def accumulate_backlog(self, gateway: Node) -> None:
        """Cuts `gateway` off until most of its pending messages are only on its disk."""
        self.cluster.wait_for_progress([gateway])
        self.set_conditions(CUT, gateway)
        process = self.update_checker().processes[gateway.get_pid()]
        self.wait_for_state(
            lambda: sum(self.checker.messages[tag].size for tag in process.pending_tags)
            > 4 * SEND_BUFFER,
            f"a backlog of {gateway.name}",
        )

    def drain_disk_backlog(self) -> None:
        """Kills the gateway before and during the drain, and an aggregator during it."""
        cluster, gateway = self.cluster, self.cluster.gateways[1]
        if "outbox_size" not in gateway.flags:
            return
        self.accumulate_backlog(gateway)
        self.restart_node(gateway)
        self.set_conditions(Conditions(), gateway)
        for node in (self.primary, gateway):
            self.wait_for_kind(gateway, lambda: None, "outcome")
            self.restart_node(node)
        cluster.wait_for_progress([gateway])

    def change_members(self) -> None:
        """Removes a member that has a backlog, and adds it again while the other has one."""
        group = self.cluster.group
        if not group:
            return
        for omitted_count in (1, 0):
            self.set_conditions(CUT, group)
            self.sleep_randomly()
            group.omitted_aggregators = self.random.sample(self.cluster.aggregators, omitted_count)
            self.restart_node(group)
            self.set_conditions(Conditions(), group)
            self.cluster.wait_for_progress([group], 100)

    def suspend_applications(self) -> None:
        """Stalls the applications of the aggregators and of one gateway. No seed draws this step:
        it is slow, and a starved host can cause a real failover."""
        cluster = self.cluster
        self.restart_aggregators()
        self.wait_for_preferred_owners()
        cluster.journal.write_record(0, "expect_connection", 1)
        for duration in (SUSPENSION_TIME, 0):
            for node in (*cluster.aggregators, self.gateway):
                self.toggle_suspension(node)
            time.sleep(duration)
        cluster.wait_for_progress(cluster.gateways)
        cluster.journal.write_record(0, "expect_connection", 0)

    def suspend_one_member(self) -> None:
        """The group must leave a member that answers while its application hangs."""
        group, member = self.cluster.group, self.random.choice(self.cluster.aggregators)
        if not group:
            return
        self.wait_for_preferred_owners()
        self.toggle_suspension(member)
        self.cluster.wait_for_progress([group], 100)
        checker = self.update_checker()
        process = checker.processes[group.get_pid()]
        tags = set(process.pending_tags)
        self.wait_for_state(
            lambda: tags.isdisjoint(process.pending_tags), "a move away from a hung member"
        )
        self.toggle_suspension(member)

    def resubmit_after_wipe(self) -> None:
        """A wiped outbox gets tags below those that have taken effect. They are unused ones, since
        the checker needs unique tags."""
        cluster = self.cluster
        gateway = self.random.choice([node for node in cluster.gateways if node.disk != "memory"])
        cluster.wait_for_progress([gateway], 20)
        self.replace_disk(gateway.disk, None)
        gateway.flags["resubmits"] = 1
        cluster.start_node(gateway, first_tag=gateway.first_tag - 100_000)
        del gateway.flags["resubmits"]
        cluster.wait_for_progress([gateway], 100)
        cluster.stop_node(gateway)

    def ignore_report(self, kind: str, disk: str) -> None:
        """Wipes `disk`. One end or both take the report without acknowledging it and are killed,
        so the report is still due."""
        cluster = self.cluster
        self.cut_standby()
        cluster.wait_for_progress(cluster.gateways, 20)
        nodes = self.random.choice(([self.gateway], [self.primary], [self.gateway, self.primary]))
        # Only a loss that a running gateway knows of is due.
        self.replace_disk(disk, None)
        for node in nodes:
            cluster.stop_node(node)
        index = len(cluster.journal.records)
        for node in nodes:
            node.flags["ignores_reports"] = 1
        for node in self.nodes:
            cluster.start_node(node)
        for node in nodes:
            cluster.journal.wait_for_record(
                index,
                lambda record: record[1:3] == (node.get_pid(), kind)
                and (node is self.gateway or record.fields[0] == self.gateway.name),
                f"{kind} at {node.name}",
            )
        self.sleep_randomly()
        if kind == "outbox_behind" or self.primary not in nodes:
            cluster.wait_for_progress([self.gateway], 20)
        for node in nodes:
            del node.flags["ignores_reports"]
            cluster.stop_node(node)

    def ignore_lost_receipts(self) -> None:
        self.ignore_report("receipts_lost", "receipts")

    def ignore_outbox_behind(self) -> None:
        self.ignore_report("outbox_behind", self.gateway.disk)
