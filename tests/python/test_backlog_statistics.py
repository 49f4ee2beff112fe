"""The backlog and the connection state in statistics, events, `top` and `inspect`."""

import signal
import time

import pullwire
from command_case import Process, Record, parse_records, wait_until
from endpoint_case import EndpointCase

MIB = 1024 * 1024
METRICS = "--metrics=127.0.0.1:0"


def wait_for_backlog(
    receiver: pullwire.Receiver, message_count: int
) -> pullwire.ConnectionStatistics:
    def list_connections() -> list[pullwire.ConnectionStatistics]:
        connections = receiver.get_statistics(True).connections
        return [entry for entry in connections if entry.pending_messages == message_count]

    return wait_until(list_connections)[0]


class LibraryTest(EndpointCase):
    def test_backlog_behind_the_send_buffer_keeps_its_age_across_a_restart(self) -> None:
        start_time = time.monotonic()
        sender = self.open_sender(outbox=self.directory / "outbox", max_message_size=MIB)
        connection = sender.connect("agg", [self.address], send_buffer=MIB)
        for _ in range(40):
            connection.send(bytes(MIB // 2))
        wait_until(lambda: sender.get_statistics().connections[0].oldest_unconfirmed_age > 1)
        self.close_endpoint(sender)

        [record] = parse_records(self.run_command("inspect", "outbox", "--json").stdout)
        self.assertGreater(record["peers"][0]["oldest_unconfirmed_seconds"], 1)
        receiver = self.open_receiver()
        sender = self.open_sender(outbox=self.directory / "outbox", max_message_size=MIB)
        sender.connect("agg", [self.address], send_buffer=MIB)
        for view in (sender.get_statistics().connections[0], wait_for_backlog(receiver, 40)):
            self.assertEqual((view.pending_messages, view.pending_bytes), (40, 20 * MIB))
            self.assertGreater(view.oldest_unconfirmed_age, 1 + view.oldest_queued_age)
            self.assertLess(view.oldest_unconfirmed_age, time.monotonic() - start_time + 0.1)

    def test_input_backlog_reaches_the_receiver(self) -> None:
        receiver = self.open_receiver()
        connection = self.open_sender().connect("agg", [self.address])
        connection.set_input_backlog(message_count=9, byte_count=900, oldest_age=60)
        connection.send(bytes(100))
        view = wait_for_backlog(receiver, 10)
        self.assertEqual(view.pending_bytes, 1000)
        self.assertGreaterEqual(view.oldest_unconfirmed_age, 60)

    def test_member_that_returns_with_another_store_is_reported(self) -> None:
        def open_member(address: str) -> pullwire.Receiver:
            credentials = self.load_credentials("gw2")
            member = pullwire.Receiver(credentials, listen=[address], receipts=pullwire.IN_MEMORY)
            self.addCleanup(self.close_endpoint, member)
            return member

        self.open_receiver()
        # On a shared address, another test could take the port while it is closed.
        member = open_member(self.address.split(":")[0] + ":0")
        [address] = member.get_addresses()
        self.close_endpoint(member)
        sender = self.open_sender(outbox_name="spool")
        addresses = {"agg": self.address, "gw2": address}
        sender.connect_group(
            "ledger", [pullwire.ReceiverAddress(name, [text]) for name, text in addresses.items()]
        )
        event = self.wait_for_event(sender, pullwire.EventKind.FAILED_OVER)
        self.assertEqual((event.peer_name, event.receiver_name), ("gw2", "agg"))

        open_member(address)
        # Each attach that the member refuses is an event, so one poll can return several.
        events = wait_until(
            lambda: [
                e for e in sender.poll_events() if e.error and e.error.code == "store_mismatch"
            ]
        )
        self.assertEqual(
            {(e.kind, e.receiver_name) for e in events},
            {(pullwire.EventKind.CONNECT_FAILED, "gw2")},
        )
        view = sender.get_statistics().connections[1]
        self.assertEqual((view.connected, view.receiver_name), (False, "agg"))


class SpoolTest(EndpointCase):
    def wait_for_peer(self, process: Process, message_count: int) -> Record:
        address = f"127.0.0.1:{process.wait_for_record('metrics')['port']}"

        def list_peers() -> list[Record]:
            result = self.run_command("top", address, "--once", "--interval=100ms", "--json")
            peers = parse_records(result.stdout)[0]["peers"]
            return [peer for peer in peers if peer["pending_messages"] == message_count]

        return wait_until(list_peers)[0]

    def write_files(self, indexes: range) -> None:
        for index in indexes:
            self.write_file("temporary", bytes(MIB // 2))
            (self.directory / "spool").mkdir(exist_ok=True)
            (self.directory / "temporary").rename(self.directory / f"spool/{index:02}")

    def start_gateway(self, *arguments: str) -> Process:
        return self.start_sender(METRICS, "--raw", "--send-buffer=4MiB", "spool", *arguments)

    def test_input_list_counts_at_both_ends(self) -> None:
        receiver = self.open_receiver()
        self.write_files(range(20))
        gateway = self.start_gateway()
        self.assertAlmostEqual(
            self.wait_for_peer(gateway, 20)["pending_bytes"], 10 * MIB, delta=2000
        )
        self.assertAlmostEqual(wait_for_backlog(receiver, 20).pending_bytes, 10 * MIB, delta=2000)

    def test_watched_files_count_from_their_arrival_until_their_outcome(self) -> None:
        receiver = self.open_receiver()
        self.write_files(range(20))
        gateway = self.start_gateway("--watch", "--remove")
        wait_until(lambda: self.wait_for_peer(gateway, 20)["oldest_unconfirmed_seconds"] > 1)
        # These come while the queue of the earlier scan is not empty.
        self.write_files(range(20, 25))
        wait_for_backlog(receiver, 25)
        gateway.kill()
        self.close_endpoint(receiver)

        receiver = self.open_receiver()
        gateway = self.start_gateway("--watch", "--remove")
        view = wait_for_backlog(receiver, 25)
        self.assertGreater(view.oldest_unconfirmed_age, 1 + view.oldest_queued_age)
        self.receive_message(receiver).reject(7, "malformed")
        for _ in range(24):
            self.receive_message(receiver).consume()
        self.assertEqual(self.wait_for_peer(gateway, 0)["oldest_unconfirmed_seconds"], 0)
        self.assertEqual(wait_for_backlog(receiver, 0).oldest_unconfirmed_age, 0)
        self.assertEqual([path.name for path in (self.directory / "spool").iterdir()], ["00"])

    def wait_for_backlogs(
        self, receiver: pullwire.Receiver, connection_count: int, silent_count: int
    ) -> list[pullwire.ConnectionStatistics]:
        """Waits until `connection_count` connections have 20 messages, and the others none."""

        def list_backlogs() -> list[pullwire.ConnectionStatistics] | None:
            views = receiver.get_statistics(True).connections
            views = [view for view in views if view.pending_messages]
            limiters = [view.limiter for view in views if view.pending_messages == 20]
            is_expected = len(views) == len(limiters) == connection_count
            is_expected &= limiters.count(pullwire.Limiter.NO_PATH) == silent_count
            return views if is_expected else None

        return wait_until(list_backlogs)

    def test_restarted_gateway_counts_once_while_its_earlier_session_lasts(self) -> None:
        receiver = self.open_receiver()
        self.write_files(range(20))
        gateway = self.start_gateway("--watch", "--remove")
        self.wait_for_backlogs(receiver, 1, silent_count=0)
        gateway.kill()
        self.wait_for_backlogs(receiver, 1, silent_count=1)
        gateway = self.start_gateway("--watch", "--remove")
        [view] = self.wait_for_backlogs(receiver, 1, silent_count=0)
        self.assertAlmostEqual(view.pending_bytes, 10 * MIB, delta=2000)
        self.assertEqual(len(receiver.get_statistics(True).connections), 2)
        # The latest start keeps its backlog when it falls silent.
        gateway.child.send_signal(signal.SIGSTOP)
        [silent_view] = self.wait_for_backlogs(receiver, 1, silent_count=1)
        self.assertGreater(silent_view.oldest_unconfirmed_age, view.oldest_unconfirmed_age)

    def test_gateway_counts_once_after_a_change_to_a_directory_outbox(self) -> None:
        receiver = self.open_receiver()
        self.write_files(range(20))
        gateway = self.start_gateway()
        self.wait_for_backlogs(receiver, 1, silent_count=0)
        gateway.kill()
        self.wait_for_backlogs(receiver, 1, silent_count=1)
        self.start_gateway("--outbox=outbox")
        self.wait_for_backlogs(receiver, 1, silent_count=0)
        self.assertEqual(len(receiver.get_statistics(True).connections), 2)

    def test_silent_program_keeps_its_backlog_beside_another_of_its_name(self) -> None:
        receiver = self.open_receiver()
        self.write_files(range(20))
        gateway = self.start_gateway()
        self.wait_for_backlogs(receiver, 1, silent_count=0)
        self.start_gateway()
        self.wait_for_backlogs(receiver, 2, silent_count=0)

        def count_packets() -> list[int]:
            return [view.paths[0].packets for view in receiver.get_statistics(True).connections]

        counts = count_packets()
        wait_until(lambda: all(new > old for new, old in zip(count_packets(), counts)))
        gateway.child.send_signal(signal.SIGSTOP)
        self.wait_for_backlogs(receiver, 2, silent_count=1)

    def test_directory_outbox_keeps_its_backlog_after_the_start_of_another_program(self) -> None:
        receiver = self.open_receiver()
        self.write_files(range(20))
        gateway = self.start_gateway("--outbox=outbox")
        self.wait_for_backlogs(receiver, 1, silent_count=0)
        gateway.kill()
        self.start_gateway()
        self.wait_for_backlogs(receiver, 2, silent_count=1)

    def test_files_of_a_moved_directory_count_from_the_move(self) -> None:
        receiver = self.open_receiver()
        (self.directory / "staged").mkdir()
        self.write_file("staged/file", b"x")
        self.write_files(range(1))
        gateway = self.start_gateway("--watch", "--remove")
        wait_until(lambda: self.wait_for_peer(gateway, 1)["oldest_unconfirmed_seconds"] > 1)
        # Once both files are counted, a scan has started after `scan_time`.
        scan_time = time.monotonic()
        for index in (1, 2):
            self.write_files(range(index, index + 1))
            self.wait_for_peer(gateway, index + 1)
        (self.directory / "staged").rename(self.directory / "spool/staged")
        for _ in range(3):
            self.receive_message(receiver).consume()
        last_message = self.receive_message(receiver)
        age = self.wait_for_peer(gateway, 1)["oldest_unconfirmed_seconds"]
        self.assertLess(age, time.monotonic() - scan_time)
        last_message.consume()
