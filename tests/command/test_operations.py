"""`top`, `doctor`, `bench`, the metrics endpoint and the example alerts."""

import contextlib
import errno
import http.client
import re
import socket
import ssl
import threading
from collections.abc import Callable

from command_case import (
    COMMAND,
    SOURCE_DIRECTORY,
    CommandCase,
    Process,
    Record,
    inject_faults,
    parse_records,
    wait_until,
)

METRICS = "--metrics=127.0.0.1:0"


def get_metrics_address(process: Process) -> str:
    return f"127.0.0.1:{process.wait_for_record('metrics')['port']}"


def fetch_metrics(process: Process) -> str:
    with contextlib.closing(http.client.HTTPConnection(get_metrics_address(process))) as connection:
        connection.request("GET", "/metrics")
        lines = connection.getresponse().read().decode().splitlines(keepends=True)
    return "".join(line for line in lines if "pullwire_" in line)


def read_metric(process: Process, name: str) -> float:
    """Returns the sum of the metric's series."""
    lines = re.findall(rf"^pullwire_{name}[ {{].*", fetch_metrics(process), re.MULTILINE)
    return sum(float(line.split()[-1]) for line in lines)


class RestartTest(CommandCase):
    def restart_gateway(self, *arguments: str) -> Process:
        """Kills a gateway after one file, and starts another for a second. Returns the receiver."""
        receiver = self.start_receiver(METRICS, "--directory=inbox")
        self.write_file("spool/first", b"x")
        sender = self.start_sender("--watch", "--remove", "spool", *arguments)
        wait_until(lambda: read_metric(receiver, "receiver_consumed_messages_total") == 1)
        wait_until(lambda: not any((self.directory / "spool").iterdir()))
        sender.kill()
        self.write_file("spool/second", b"y")
        self.start_sender("--watch", "--remove", "spool", *arguments)
        wait_until(lambda: read_metric(receiver, "receiver_consumed_messages_total") == 2)
        return receiver

    def test_peer_counters_do_not_double_beside_the_old_session(self) -> None:
        receiver = self.restart_gateway()
        self.assertEqual(read_metric(receiver, "receiver_peer_delivered_messages_total"), 2)

    def test_restart_logs_no_error(self) -> None:
        errors = self.restart_gateway("--outbox=outbox").read_errors()
        self.assertNotRegex(errors, "superseded|warning")


class StorageMetricsTest(CommandCase):
    def test_full_inbox_counts_as_failing_storage(self) -> None:
        prefix = inject_faults(f"renameat2:0:{errno.ENOSPC}")
        receiver = self.start_receiver(METRICS, "--directory=inbox", prefix=prefix)
        self.assertEqual(read_metric(receiver, "receiver_storage_failing"), 0)
        self.start_sender(self.write_file("x", b"x"))
        wait_until(lambda: read_metric(receiver, "receiver_storage_failing") == 1)
        self.assertGreater(read_metric(receiver, "receiver_storage_faults_total"), 0)

    def test_failing_program_does_not_count_as_failing_storage(self) -> None:
        receiver = self.start_receiver(METRICS, "--", "sh", "-c", "exit 75")
        self.start_sender(self.write_file("x", b"x"))
        receiver.wait_for_error("retrying")
        self.assertEqual(read_metric(receiver, "receiver_storage_faults_total"), 0)


class MetricsTest(CommandCase):
    def setUp(self) -> None:
        super().setUp()
        self.receiver = self.start_receiver(METRICS, "--", "sh", "-c", "exit 75")
        uplinks = ["--uplink=127.0.0.1", "--uplink=127.0.0.2"]
        self.sender = self.start_sender(METRICS, *uplinks, self.write_file("x", b"x"))
        self.receiver.wait_for_error("retrying")

    def test_top_shows_why_a_sender_is_late_at_both_ends(self) -> None:
        for process, expected_peer in ((self.receiver, "gw1"), (self.sender, "agg")):
            arguments = ["top", get_metrics_address(process), "--once", "--interval=100ms"]

            def read_late_peer() -> Record | None:
                [record] = parse_records(self.run_command(*arguments, "--json").stdout)
                [peer] = record["peers"]
                is_expected = peer["limiter"] == "application" and len(peer["paths"]) == 2
                return peer if is_expected else None

            peer = wait_until(read_late_peer)
            self.assertEqual((peer["peer"], peer["pending_messages"]), (expected_peer, 1))
            self.assertGreater(peer["oldest_unconfirmed_seconds"], 0)
            table = self.run_command(*arguments).stdout
            self.assertRegex(
                table, rf"{expected_peer} +up .* application +1 .*\n  path \d (\S+ to )?[\d.:]+ +up"
            )
            self.assertNotIn(expected_peer, self.run_command(*arguments, "--peer=x*").stdout)

    def test_metrics_pass_promtool_and_cover_the_alerts(self) -> None:
        text = fetch_metrics(self.receiver) + fetch_metrics(self.sender)
        self.run_program("promtool", "check", "metrics", stdin=text)
        alerts = SOURCE_DIRECTORY / "tools/prometheus/alerts.yml"
        self.run_program("promtool", "check", "rules", alerts)
        exported = set(re.findall(r"^pullwire_\w+", text, re.MULTILINE))
        self.assertEqual(set(re.findall(r"pullwire_\w+", alerts.read_text())) - exported, set())

    def test_alerts_fire_as_specified(self) -> None:
        self.run_program("promtool", "test", "rules", SOURCE_DIRECTORY / "tests/command/alerts.yml")

    def test_certificate_expiry_is_exported(self) -> None:
        for process, role, name in (
            (self.receiver, "receiver", "agg"),
            (self.sender, "sender", "gw1"),
        ):
            path = self.list_pem_files(name)[0]
            text = self.run_program("openssl", "x509", "-noout", "-enddate", "-in", path).stdout
            expected = ssl.cert_time_to_seconds(text.strip().removeprefix("notAfter="))
            metric = f"{role}_certificate_expiry_timestamp_seconds"
            self.assertEqual(read_metric(process, metric), expected)

    def test_message_that_keeps_failing_is_counted(self) -> None:
        self.assertEqual(read_metric(self.receiver, "receiver_storage_faults_total"), 0)
        wait_until(lambda: read_metric(self.receiver, "receiver_failing_deliveries_total"))


class DoctorTest(CommandCase):
    def run_doctor(self, *arguments: str, status: int) -> dict[str, Record]:
        """Returns the last finding of each check."""
        output = self.run_command("doctor", "--json", *arguments, status=status).stdout
        return {record["check"]: record for record in parse_records(output)}

    def test_working_path_passes(self) -> None:
        self.start_receiver("--directory=inbox")
        findings = self.run_doctor(*self.list_sender_options(), "--uplink=127.0.0.2", status=0)
        for check in ("credentials", "chain", "expiry", "route", "mtu", "handshake", "data"):
            self.assertEqual(findings[check]["status"], "ok", findings[check])
        self.assertIn("from 127.0.0.2 through lo", findings["route"]["detail"])

    def test_silent_port_is_reported_as_blocked(self) -> None:
        with socket.socket(type=socket.SOCK_DGRAM) as silent:
            silent.bind(("127.0.0.1", 0))
            self.address = f"127.0.0.1:{silent.getsockname()[1]}"
            options = [*self.list_sender_options(), "--handshake-timeout=200ms"]
            self.assertIn("blocked", self.run_doctor(*options, status=1)["handshake"]["advice"])
            findings = self.run_doctor(*options, "--uplink=absent0", status=1)
            self.assertIn("absent0", findings["route"]["detail"])

    def start_firewall(self, passes_packet: Callable[[bytes], bool]) -> None:
        """Relays what `passes_packet` accepts from the doctor, and every reply."""
        host, port = self.address.split(":")
        receiver_address = (host, int(port))
        relay = self.enterContext(socket.socket(type=socket.SOCK_DGRAM))
        relay.bind(("127.0.0.1", 0))
        relay.settimeout(0.05)
        self.address = f"127.0.0.1:{relay.getsockname()[1]}"
        is_stopped = threading.Event()

        def relay_packets() -> None:
            doctor_address = None
            while not is_stopped.is_set():
                with contextlib.suppress(TimeoutError):
                    packet, source = relay.recvfrom(65536)
                    if source != receiver_address:
                        doctor_address = source
                        if passes_packet(packet):
                            relay.sendto(packet, receiver_address)
                    elif doctor_address:
                        relay.sendto(packet, doctor_address)

        thread = threading.Thread(target=relay_packets)
        thread.start()
        self.addCleanup(thread.join)
        self.addCleanup(is_stopped.set)

    def test_firewall_that_drops_data_is_reported(self) -> None:
        self.start_receiver("--directory=inbox")
        self.start_firewall(lambda packet: len(packet) <= 1200)
        findings = self.run_doctor(*self.list_sender_options(), status=1)
        statuses = (findings["handshake"]["status"], findings["data"]["status"])
        self.assertEqual(statuses, ("ok", "failure"))

    def test_path_with_a_small_mtu_passes(self) -> None:
        self.start_receiver("--directory=inbox")
        self.start_firewall(lambda packet: len(packet) <= 1400)
        findings = self.run_doctor(*self.list_sender_options(), status=0)
        self.assertRegex(findings["data"]["detail"], r"a packet of 1[34]\d\d bytes")

    def test_wrong_receiver_name_is_reported(self) -> None:
        self.start_receiver("--directory=inbox")
        options = ["--credentials=pki/gw1", f"--to={self.address}", "--receiver-name=other"]
        self.assertIn("name", self.run_doctor(*options, status=1)["handshake"]["detail"])

    def test_certificate_problems_are_reported(self) -> None:
        self.run_command("cert", "issue", "--days=3", "short")
        (self.directory / "pki/short/private_key.pem").chmod(0o644)
        self.run_command("cert", "ca", "--directory=other")
        options = ["--credentials=pki/short", "--authority=other/authority.pem"]
        output = self.run_command("doctor", *options).stdout
        for expected in ("expiry .* [23] days", "private_key .* 644", "chain .* does not chain"):
            self.assertRegex(output, f"warning {expected}")
        mismatch = ["--credentials=pki/gw1", "--private-key=pki/gw2/private_key.pem"]
        self.assertEqual(self.run_doctor(*mismatch, status=1)["credentials"]["status"], "failure")


class BenchTest(CommandCase):
    def test_loopback_delivers_every_scheduled_message(self) -> None:
        result = self.run_command("bench", "--json", "--duration=300ms", "--rate=100")
        [report] = parse_records(result.stdout)
        self.assertGreater(report["sent_messages"], 0)
        self.assertEqual(report["delivered_messages"], report["sent_messages"])
        self.assertLessEqual(report["p50_seconds"], report["max_seconds"])

    def test_burst_ends_with_the_duration(self) -> None:
        [report] = parse_records(self.run_command("bench", "--json", "--duration=0.00001ms").stdout)
        self.assertEqual(report["sent_messages"], 1)

    def test_client_measures_a_server(self) -> None:
        server = self.start_program(
            COMMAND, "bench", "--json", "--credentials=pki/agg", "--listen=127.0.0.1:0"
        )
        self.address = server.wait_for_record("listening")["addresses"][0]
        options = [*self.list_sender_options(), "--duration=100ms", "--size=4MiB"]
        self.assertRegex(self.run_command("bench", *options).stdout, r"^([1-9]\d*) of \1 messages")
        self.assertEqual(server.stop(), 0)
