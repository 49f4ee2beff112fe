"""The seeded fault schedule of one audit run.

An episode applies several transient faults at once, removes them, may then replace a disk, and
ends when every gateway has made progress again.
"""

import os
import random
import resource
import signal
import time
from collections.abc import Callable

from cluster import Cluster, Conditions, Node
from journal import ProgressError

Step = Callable[[], None]

IMPAIRMENTS = (
    Conditions(100, 100),
    Conditions(100, 0),
    Conditions(0, 100),
    Conditions(20, 20, 10),
    Conditions(2, 2, 40, 10),
    Conditions(0, 0, 2000, 30),
)


class FaultSchedule:
    def __init__(self, cluster: Cluster, max_wait: float) -> None:
        """`max_wait` is the longest time between two faults, in seconds."""
        self.cluster, self.max_wait = cluster, max_wait
        self.random = random.Random(cluster.seed)
        self.nodes = [*cluster.aggregators, *cluster.gateways]
        self.durable_nodes = [node for node in self.nodes if node.disk != "memory"]
        self.transient_faults: list[Step] = [self.kill_node, self.drain_node, self.pause_node] * 2
        self.transient_faults += [self.impair_links] * 4
        self.transient_faults += [self.stall_application, self.fill_disk, self.crash_database]
        # The final steps that keep every disk, and those that replace or copy one.
        self.network_steps: list[Step] = [self.isolate_gateway, self.cut_one_path]
        self.disk_steps: list[Step] = [self.restore_disk, self.restore_disk, self.wipe_disk]
        self.disk_steps += [self.clone_outbox, self.clone_disconnected_outbox]
        self.disk_steps += [self.roll_back_running_database, self.clone_outbox_to_standby]

    def run_step(self, step: Step) -> None:
        self.cluster.journal.write_record(0, "fault", step.__name__)
        step()

    def sleep_randomly(self) -> None:
        time.sleep(self.max_wait * self.random.random() ** 2)

    def choose_node(self) -> Node:
        cluster = self.cluster
        return self.random.choice(self.random.choice((cluster.aggregators, cluster.gateways)))

    def kill_node(self, number: int = signal.SIGKILL) -> None:
        node = self.choose_node()
        # A gateway whose disk is full would stay in its blocking `send`.
        self.limit_file_size(node, resource.RLIM_INFINITY if number != signal.SIGKILL else None)
        self.cluster.stop_node(node, number)
        if self.random.random() < 0.6:
            self.cluster.start_node(node)

    def drain_node(self) -> None:
        self.kill_node(signal.SIGTERM)

    def pause_node(self) -> None:
        self.cluster.send_signal(self.choose_node(), signal.SIGSTOP)

    def stall_application(self) -> None:
        self.cluster.send_signal(self.random.choice(self.cluster.aggregators), signal.SIGUSR1)

    def limit_file_size(self, node: Node, size: int | None) -> None:
        if node.process and size is not None:
            resource.prlimit(node.get_pid(), resource.RLIMIT_FSIZE, (size, resource.RLIM_INFINITY))

    def fill_disk(self) -> None:
        size = self.random.randrange(self.random.choice((1, 100_000, 2_000_000)))
        self.limit_file_size(self.random.choice(self.durable_nodes), size)

    def crash_database(self) -> None:
        if self.cluster.database:
            self.cluster.database.crash_server()
            self.sleep_randomly()
            self.cluster.database.start_server()

    def set_conditions(self, conditions: Conditions, *criteria: Node | int) -> None:
        """Applies to the links that have every node or path index of `criteria`."""
        for link in self.cluster.links:
            if all(criterion in link for criterion in criteria):
                self.cluster.links[link] = conditions
        self.cluster.update_relay()

    def impair_links(self) -> None:
        choices: list[Node | int] = [self.choose_node(), self.choose_node(), 0]
        criteria = [choice for choice in choices if self.random.random() < 0.5]
        self.set_conditions(self.random.choice(IMPAIRMENTS), *criteria)

    def remove_faults(self) -> None:
        self.set_conditions(Conditions())
        for node in self.nodes:
            self.cluster.send_signal(node, signal.SIGCONT)
            self.limit_file_size(node, resource.RLIM_INFINITY)
        for node in self.nodes:
            self.cluster.start_node(node)

    def isolate_gateway(self) -> None:
        paused, *others = self.random.sample(self.cluster.gateways, len(self.cluster.gateways))
        self.cluster.send_signal(paused, signal.SIGSTOP)
        self.cluster.wait_for_progress(others)

    def cut_one_path(self) -> None:
        self.set_conditions(self.random.choice(IMPAIRMENTS[:3]), self.random.randrange(2))
        self.cluster.wait_for_progress(self.cluster.gateways)

    def take_snapshot(self, node: Node, destination: str) -> None:
        """Copies the disk of `node` as a crash would leave it."""
        cluster = self.cluster
        if cluster.database and node.role == "aggregator":
            cluster.database.crash_server()
            cluster.copy_disk(node.disk, destination)
            cluster.database.start_server()
            return
        writers = [each for each in self.nodes if each.disk == node.disk and each.process]
        for writer in writers:
            cluster.send_signal(writer, signal.SIGSTOP)
            os.waitid(os.P_PID, writer.get_pid(), os.WSTOPPED | os.WEXITED | os.WNOWAIT)
        cluster.copy_disk(node.disk, destination)
        for writer in writers:
            cluster.send_signal(writer, signal.SIGCONT)

    def replace_disk(self, disk: str, source: str | None) -> None:
        database = self.cluster.database if disk == "receipts" else None
        for node in self.nodes:
            if node.disk == disk:
                self.cluster.stop_node(node)
        if database:
            database.crash_server()
        self.cluster.copy_disk(source, disk)
        if database:
            database.start_server()

    def restore_disk(self) -> None:
        """Restores a snapshot from this episode or from an earlier one."""
        node = self.random.choice(self.durable_nodes)
        snapshot = f"{node.disk}.snapshot"
        if self.random.random() < 0.5 or not (self.cluster.directory / snapshot).exists():
            self.take_snapshot(node, snapshot)
            self.sleep_randomly()
        self.replace_disk(node.disk, snapshot)

    def wipe_disk(self) -> None:
        self.replace_disk(self.random.choice(self.durable_nodes).disk, None)

    def roll_back_running_database(self) -> None:
        """Like a failover to an asynchronous replica: the aggregators keep running."""
        cluster = self.cluster
        if cluster.database:
            cluster.wait_for_progress(cluster.gateways)
            self.take_snapshot(cluster.aggregators[0], "receipts.snapshot")
            cluster.wait_for_progress(cluster.gateways)
            self.sleep_randomly()
            cluster.database.crash_server()
            cluster.copy_disk("receipts.snapshot", "receipts")
            cluster.database.start_server()
            # The report is due at the next merge of receipts, which covers confirmed messages.
            for _ in range(3):
                cluster.wait_for_progress(cluster.gateways, 200)

    def clone_outbox(self) -> None:
        """Runs a copy of the first gateway's outbox, which may be killed with an aggregator."""
        cluster = self.cluster
        self.take_snapshot(cluster.gateways[0], cluster.clone.disk)
        index = len(cluster.journal.records)
        cluster.start_node(cluster.clone)
        cluster.journal.wait_for_record(
            index,
            lambda record: record.kind == "handed" and record.fields[2] == cluster.clone.name,
            "a hand-over after cloning",
        )
        if self.random.random() < 0.5:
            cluster.stop_node(cluster.aggregators[0])
            cluster.stop_node(cluster.clone)
        self.remove_faults()
        self.end_copies()

    def end_copies(self) -> None:
        cluster = self.cluster
        self.sleep_randomly()
        cluster.start_node(cluster.clone)
        # Either copy may be superseded until the other has ended, so both are told to end.
        cluster.send_signal(cluster.gateways[0], signal.SIGUSR1)
        cluster.stop_node(cluster.clone, signal.SIGUSR1)
        cluster.stop_node(cluster.gateways[0], signal.SIGUSR1)

    def clone_disconnected_outbox(self) -> None:
        """Clones messages that the original has stored but never transmitted."""
        gateway = self.cluster.gateways[0]
        self.cluster.stop_node(gateway)
        self.set_conditions(IMPAIRMENTS[0], gateway)
        self.cluster.start_node(gateway)
        self.sleep_randomly()
        self.clone_outbox()

    def clone_outbox_to_standby(self) -> None:
        """Runs two copies of untransmitted messages, each able to reach another aggregator."""
        cluster, gateway = self.cluster, self.cluster.gateways[0]
        cluster.stop_node(gateway)
        self.set_conditions(IMPAIRMENTS[0], gateway)
        cluster.start_node(gateway)
        self.sleep_randomly()
        self.take_snapshot(gateway, cluster.clone.disk)
        if len(cluster.aggregators) > 1:
            self.set_conditions(IMPAIRMENTS[0], cluster.clone, cluster.aggregators[0])
        index = len(cluster.journal.records)
        cluster.start_node(cluster.clone)
        pid = cluster.clone.get_pid()
        cluster.journal.wait_for_record(
            index, lambda record: record[1:3] == (pid, "connected"), "the clone's connection"
        )
        self.set_conditions(Conditions(), gateway, cluster.aggregators[0])
        self.sleep_randomly()
        self.remove_faults()
        self.end_copies()

    def run_episode(self, final_step: Step | None) -> None:
        for _ in range(self.random.randint(1, 5)):
            self.run_step(self.random.choice(self.transient_faults))
            self.sleep_randomly()
        self.remove_faults()
        if final_step:
            self.run_step(final_step)
            self.remove_faults()
        self.cluster.wait_for_progress(self.cluster.gateways)
        self.cluster.journal.write_record(0, "episode_end")

    def draw_final_steps(self, count: int) -> list[Step | None]:
        """An even seed keeps its disks, so that no exemption for an old or cloned disk applies."""
        steps = self.network_steps + (self.disk_steps if self.cluster.seed % 2 else [])
        return self.random.choices([*steps, None, None], k=count)

    def run_episodes(self, final_steps: list[Step | None]) -> None:
        cluster = self.cluster
        try:
            cluster.start_nodes()
            cluster.wait_for_progress(cluster.gateways)
            for final_step in final_steps:
                self.run_episode(final_step)
            for gateway in cluster.gateways:
                cluster.stop_node(gateway, signal.SIGUSR1)
            for aggregator in cluster.aggregators:
                cluster.stop_node(aggregator, signal.SIGTERM)
            for row in cluster.read_ledger():
                cluster.journal.write_record(0, "ledger", row)
            cluster.journal.write_record(0, "finished")
        except ProgressError as error:
            cluster.journal.write_record(0, "stalled", error)
        finally:
            cluster.close()
