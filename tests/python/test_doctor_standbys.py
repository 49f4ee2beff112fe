"""`doctor` compares the receipt stores of a primary and its standbys."""

import pullwire
from endpoint_case import EndpointCase
from pullwire import sql


class DoctorStandbyTest(EndpointCase):
    def test_standby_needs_the_store_of_the_primary(self) -> None:
        self.open_receiver(
            receipts=sql.open_receipt_store(sql.Sqlite(self.directory / "shared.db"))
        )
        for name, status in (("shared.db", 0), ("other.db", 1)):
            store = sql.open_receipt_store(sql.Sqlite(self.directory / name))
            standby = pullwire.Receiver(
                self.load_credentials("gw2"), listen=["127.0.0.1:0"], receipts=store
            )
            self.addCleanup(self.close_endpoint, standby)
            options = [*self.list_sender_options(), f"--standby=gw2={standby.get_addresses()[0]}"]
            output = self.run_command(
                "doctor", *options, "--handshake-timeout=20s", status=status
            ).stdout
            self.assertEqual("store_mismatch" in output, status == 1)
