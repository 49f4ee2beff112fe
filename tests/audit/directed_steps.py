"""Final steps that each construct one case that random faults rarely or never reach."""

import signal
from collections.abc import Callable

from checker import Checker
from cluster import Cluster, Conditions, Node
from command_case import BIN_DIRECTORY
from faults import FaultSchedule
from journal import Record

CUT = Conditions(100, 100)


class DirectedSchedule(FaultSchedule):
    def __init__(self, cluster: Cluster, max_wait: float, backup_age: int = 1300) -> None:
        """`backup_age` is the number of starts that made an earlier release evict streams."""
        super().__init__(cluster, max_wait)
        self.backup_age = backup_age
        self.gateway = cluster.gateways[0]
        self.checker, self.checked_count = Checker(), 0
        self.network_steps += [self.lose_packets, self.drain_aggregators]
        self.disk_steps += [self.restore_both_disks, self.restore_store_after_drain]
        self.disk_steps += [self.restore_store_after_restarts, *[self.run_old_outbox_step] * 2]

    def update_checker(self) -> Checker:
        for record in self.cluster.journal.records[self.checked_count :]:
            self.checker.handle_record(record)
            self.checked_count += 1
        return self.checker

    def wait_for_kind(self, node: Node, action: Callable[[], None], *kinds: str) -> None:
        """Calls `action`, and waits for a later record of `node` that has one of `kinds`."""
        index = len(self.cluster.journal.records)
        action()
        self.cluster.journal.wait_for_record(
            index,
            lambda record: record.pid == node.get_pid() and record.kind in kinds,
            f"a record {kinds} of {node.name}",
        )

    def toggle_suspension(self, node: Node) -> None:
        self.wait_for_kind(
            node, lambda: self.cluster.send_signal(node, signal.SIGUSR2), "suspended", "resumed"
        )

    def restart_node(self, node: Node, restart_count: int = 0) -> None:
        self.cluster.stop_node(node)
        self.cluster.start_node(node, restart_count)

    def restart_aggregators(self) -> None:
        for aggregator in self.cluster.aggregators:
            self.restart_node(aggregator)

    def cut_standby(self) -> None:
        """Two senders of one name at different aggregators would fence each other."""
        for standby in self.cluster.aggregators[1:]:
            self.set_conditions(CUT, standby)

    def start_without_network(self) -> None:
        """Restarts the gateway with its links cut. Waits until it stores or refuses a message."""
        self.cluster.stop_node(self.gateway)
        self.set_conditions(CUT, self.gateway)
        self.wait_for_kind(
            self.gateway, lambda: self.cluster.start_node(self.gateway), "stored", "refused"
        )

    def lose_packets(self) -> None:
        """Loses packets until ordered and unordered messages have overtaken each other."""
        self.cluster.journal.write_record(0, "expect_overtakes")
        self.set_conditions(Conditions(5, 0, 10))
        for _ in range(200):
            self.cluster.wait_for_progress(self.cluster.gateways, 20)
            if not self.update_checker().due_overtakes:
                break

    def drain_aggregators(self) -> None:
        for aggregator in self.cluster.aggregators:
            self.cluster.wait_for_progress(self.cluster.gateways)
            self.cluster.stop_node(aggregator, signal.SIGTERM)
            self.cluster.start_node(aggregator)

    def take_store_snapshot(self) -> None:
        if self.cluster.mode != "memory":
            self.take_snapshot(self.cluster.aggregators[0], "receipts.snapshot")

    def restore_store(self) -> None:
        if self.cluster.mode == "memory":
            self.cluster.stop_node(self.cluster.aggregators[0])
        else:
            self.replace_disk("receipts", "receipts.snapshot")

    def restore_store_after_restarts(self) -> None:
        """The loss reaches back beyond the streams that the outbox lists."""
        self.cluster.wait_for_progress(self.cluster.gateways)
        self.take_store_snapshot()
        self.cluster.wait_for_progress([self.gateway], 50)
        self.restart_node(self.gateway, 20)
        self.cluster.wait_for_progress([self.gateway])
        self.restore_store()

    def restore_both_disks(self) -> None:
        """Gives the store and the outbox each what the other lacks, and loses the first reply."""
        cluster, gateway = self.cluster, self.gateway
        cluster.wait_for_progress(cluster.gateways)
        self.take_store_snapshot()
        self.restart_node(gateway)
        cluster.wait_for_progress([gateway], 50)
        self.take_snapshot(gateway, "both.snapshot")
        cluster.stop_node(gateway)
        self.restore_store()
        cluster.copy_disk(None, gateway.disk)
        self.remove_faults()
        cluster.wait_for_progress(cluster.gateways)
        self.replace_disk(gateway.disk, "both.snapshot")
        self.lose_first_reply()

    def restore_outbox_after_wiping_both(self) -> None:
        """The store has only the empty outbox's receipts, below every stream of the backup."""
        cluster, gateway = self.cluster, self.gateway
        cluster.wait_for_progress([gateway], 3000)
        self.restart_node(gateway, 20)
        self.take_snapshot(gateway, "both.snapshot")
        self.replace_disk(gateway.disk, None)
        if cluster.mode == "memory":
            cluster.stop_node(cluster.aggregators[0])
        else:
            self.replace_disk("receipts", None)
        self.remove_faults()
        cluster.wait_for_progress(cluster.gateways)
        self.replace_disk(gateway.disk, "both.snapshot")

    def lose_first_reply(self) -> None:
        """Starts the gateway. Its attach is repeated after a timeout or a restart of either end."""
        cluster, gateway = self.cluster, self.gateway
        self.set_conditions(Conditions(reply_loss_percent=100), gateway)
        index = len(cluster.journal.records)
        cluster.start_node(gateway)
        cluster.journal.wait_for_record(
            index, lambda record: record[2:] == ("connected", [gateway.name]), "the first attach"
        )
        # Receipts in memory would end with their aggregator, and leave nothing to report.
        variant = self.random.randrange(2 if cluster.mode == "memory" else 3)
        if variant == 0:
            self.wait_for_kind(gateway, lambda: None, "connect_failed")
        elif variant == 1:
            cluster.stop_node(gateway)
        else:
            self.restart_aggregators()

    def wait_for_verdicts(self, gateway: Node) -> None:
        """Waits until an application has settled every message that `gateway` has pending."""

        def has_verdicts(_: Record) -> bool:
            checker = self.update_checker()
            pending_tags = checker.processes[gateway.get_pid()].pending_tags
            return all(checker.messages[tag].verdicts for tag in pending_tags)

        self.cluster.journal.wait_for_record(self.checked_count - 1, has_verdicts, "the verdicts")

    def restore_store_after_drain(self) -> None:
        """While the gateway is cut off after a drain, a copy of its outbox delivers its messages.
        The store is then restored to its state at the drain."""
        cluster, gateway, primary = self.cluster, self.gateway, self.cluster.aggregators[0]
        self.cut_standby()
        self.restart_node(gateway)
        cluster.wait_for_progress([gateway])
        self.toggle_suspension(gateway)
        self.update_checker()
        self.wait_for_verdicts(gateway)
        cluster.stop_node(primary, signal.SIGTERM)
        self.take_store_snapshot()
        self.wait_for_kind(gateway, lambda: self.toggle_suspension(gateway), "accepted", "refused")
        self.set_conditions(CUT, gateway)
        self.sleep_randomly()
        self.take_snapshot(gateway, cluster.clone.disk)
        cluster.start_node(primary)
        cluster.start_node(cluster.clone)
        cluster.wait_for_progress([cluster.clone])
        cluster.stop_node(cluster.clone, signal.SIGUSR1)
        self.restore_store()
        cluster.start_node(primary)
        self.set_conditions(Conditions(), gateway, primary)
        cluster.wait_for_progress([gateway])

    def age_outbox(self) -> None:
        """Copies the outbox with pending messages to old.snapshot, and then lets it age."""
        self.start_without_network()
        self.take_snapshot(self.gateway, "old.snapshot")
        self.remove_faults()
        self.restart_node(self.gateway, self.backup_age)
        self.cluster.wait_for_progress([self.gateway])

    def restore_old_outbox(self) -> None:
        self.age_outbox()
        self.replace_disk(self.gateway.disk, "old.snapshot")

    def restore_old_outbox_offline(self) -> None:
        self.restore_old_outbox()
        self.start_without_network()
        self.start_without_network()

    def restore_old_outbox_and_lose_reply(self) -> None:
        """The backup has more streams than `settled_tags` lists."""
        self.restart_node(self.gateway, 20)
        self.restore_old_outbox()
        self.lose_first_reply()

    def wipe_old_outbox_offline(self) -> None:
        self.age_outbox()
        self.replace_disk(self.gateway.disk, None)
        self.start_without_network()
        self.cluster.journal.write_record(self.gateway.get_pid(), "stayed_offline")
        self.start_without_network()

    def run_beside_restarting_sender(self) -> None:
        """A busy or idle second sender stays attached while the gateway starts `backup_age` times.
        After a restart of the aggregators, it attaches later than the gateway."""
        cluster, sender = self.cluster, self.cluster.clone
        is_idle = self.random.random() < 0.5
        self.cut_standby()
        cluster.copy_disk(None, sender.disk)
        cluster.start_node(sender)
        cluster.wait_for_progress([sender])
        if is_idle:
            self.toggle_suspension(sender)
        self.restart_node(self.gateway, self.backup_age)
        cluster.wait_for_progress([self.gateway])
        self.set_conditions(CUT, sender)
        if is_idle:
            self.toggle_suspension(sender)
        self.restart_aggregators()
        self.restart_node(self.gateway, 10)
        self.set_conditions(Conditions(), sender, cluster.aggregators[0])
        cluster.wait_for_progress([sender])
        self.end_copies()

    def age_copy_of_unattached_outbox(self) -> None:
        """A copy delivers the messages of a gateway that has never been attached, and then starts
        `backup_age` times."""
        cluster = self.cluster
        self.cut_standby()
        self.start_without_network()
        self.take_snapshot(self.gateway, cluster.clone.disk)
        cluster.start_node(cluster.clone, self.backup_age)
        cluster.stop_node(cluster.clone, signal.SIGUSR1)

    def run_old_outbox_step(self) -> None:
        steps = [self.restore_old_outbox, self.restore_old_outbox_offline]
        steps += [self.wipe_old_outbox_offline, self.run_beside_restarting_sender]
        steps += [self.restore_old_outbox_and_lose_reply, self.age_copy_of_unattached_outbox]
        self.run_step(self.random.choice(steps))

    def upgrade_programs(self) -> None:
        """Lets the previous programs evict streams and store messages, replaces them all, and then
        restores the backup of an evicted stream."""
        cluster = self.cluster
        self.age_outbox()
        self.start_without_network()
        for node in (*self.nodes, cluster.impostor):
            cluster.stop_node(node)
        cluster.bin_directory = BIN_DIRECTORY
        cluster.journal.write_record(0, "upgraded")
        self.remove_faults()
        cluster.start_node(cluster.impostor)
        cluster.wait_for_progress(cluster.gateways)
        self.replace_disk(self.gateway.disk, "old.snapshot")
