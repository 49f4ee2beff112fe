"""Known issues of the SQLite store."""

import pullwire
import test_sqlite_faults
from endpoint_case import EndpointCase
from expected_failure import check_known_issue, poll_condition
from pullwire import EventKind, sql


class SqliteLimitTest(EndpointCase):
    start_consumer = test_sqlite_faults.SqliteFaultTest.start_consumer
    run_query = test_sqlite_faults.SqliteFaultTest.run_query

    def test_earlier_backup_keeps_wal(self) -> None:
        path = self.directory / "ledger.db"
        for tag in (1, 2):
            self.run_query(f"CREATE TABLE account{tag} (credit)")
        statement = 'transaction.execute(f"INSERT INTO account{message.tag} VALUES (5)")'
        self.assertEqual(self.start_consumer(statement).wait_for_exit(), 0)
        # A file of an earlier release lacks this table.
        self.run_query("DROP TABLE pullwire_commits")
        self.run_query("VACUUM")
        self.run_query("PRAGMA wal_checkpoint(TRUNCATE)")
        backup = path.read_bytes()
        consumer, sender = self.start_consumer(statement), self.open_sender()
        connection = sender.connect("agg", [self.address])
        for tag in (1, 2):
            self.run_query("PRAGMA wal_checkpoint(TRUNCATE)")
            connection.send(b"x", tag=tag)
            self.take_completions(sender)
        consumer.kill()
        path.write_bytes(backup)
        try:
            receiver = self.open_receiver(receipts=sql.open_receipt_store(sql.Sqlite(path)))
        except pullwire.Error:
            return  # Refusing the file is correct too.

        def has_report() -> bool:
            kinds = (EventKind.RECEIPTS_LOST, EventKind.STORAGE_FAILED)
            return any(event.kind in kinds for event in receiver.poll_events())

        check_known_issue(
            poll_condition(has_report) or self.run_query("SELECT * FROM account1"),
            "a confirmed row is lost without receipts_lost",
        )

    def test_paused_primary_blocks_standby(self) -> None:
        self.run_command("cert", "issue", "agg2")
        addresses = [self.address.split(":")[0] + ":7501"]
        primary = self.start_consumer('print("pausing"); signal.raise_signal(signal.SIGSTOP)')
        standbys = [pullwire.ReceiverAddress("agg2", addresses)]
        self.open_sender().connect("agg", [self.address], standbys=standbys).send(b"x")
        primary.wait_for_output(lambda: "pausing" in primary.read_output())
        store = sql.open_receipt_store(sql.Sqlite(self.directory / "ledger.db"))
        standby = pullwire.Receiver(self.load_credentials("agg2"), listen=addresses, receipts=store)
        self.addCleanup(self.close_endpoint, standby)
        check_known_issue(standby.receive(10) is not None, "the standby does not take over")
