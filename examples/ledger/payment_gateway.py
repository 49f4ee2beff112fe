#!/usr/bin/env python3
"""Send the undecided payments of payments.db to the group "payments", and record its decisions.

Exits with 0 once the ledger has decided all of them. Run it again after any failure.
"""

import argparse
import logging
import sqlite3
import sys
from pathlib import Path
from typing import NamedTuple

import pullwire

# A restore can rewind `number`, so the ledger recognizes a payment only by its random `id`.
CREATE_PAYMENTS = """CREATE TABLE IF NOT EXISTS payments (
    number INTEGER PRIMARY KEY, id TEXT NOT NULL UNIQUE DEFAULT (lower(hex(randomblob(16)))),
    account INTEGER NOT NULL, amount INTEGER NOT NULL, decision TEXT)"""
SELECT_PAYMENTS = "SELECT number, id, account, amount, decision FROM payments {} ORDER BY number"
POLL_TIMEOUT = 0.1


class Payment(NamedTuple):
    number: int
    id: str
    account: int
    amount: int
    decision: str | None


def list_undecided_payments(database: sqlite3.Connection) -> list[Payment]:
    query = SELECT_PAYMENTS.format("WHERE decision IS NULL")
    return [Payment(*row) for row in database.execute(query)]


def list_lost_payments(database: sqlite3.Connection, ledger_ids: set[str]) -> list[Payment]:
    """Includes the undecided payments that precede a lost one of their account."""
    payments = (Payment(*row) for row in database.execute(SELECT_PAYMENTS.format("")))
    absent = [payment for payment in payments if payment.id not in ledger_ids]
    last_numbers = {payment.account: payment.number for payment in absent if payment.decision}
    return [payment for payment in absent if payment.number <= last_numbers.get(payment.account, 0)]


class Gateway:
    def __init__(self, sender: pullwire.Sender, database: sqlite3.Connection) -> None:
        self._sender = sender
        self._database = database
        self._unanswered_ids: set[str] = set()

    def poll_sender(self, timeout: float) -> None:
        completions = self._sender.poll_completions(timeout)
        with self._database:
            for completion in completions:
                # Only a reply is a decision. Any other payment stays undecided, and is sent again.
                if completion.reply:
                    payment_id, decision = completion.reply.decode().split()
                    update = "UPDATE payments SET decision = ? WHERE id = ? AND decision IS NULL"
                    self._database.execute(update, (decision, payment_id))
                    self._unanswered_ids.discard(payment_id)
                else:
                    details = (completion.tag, completion.outcome, completion.rejection_reason)
                    logging.warning("payment %s has no decision: %s %s", *details)
        for completion in completions:
            completion.acknowledge()
        # The log has the events. After receipts_lost, a lane waits for the operator.
        self._sender.poll_events()

    def drain_outbox(self) -> None:
        while True:
            try:
                self._sender.flush(0)
                return self.poll_sender(0)
            except pullwire.Timeout:
                self.poll_sender(POLL_TIMEOUT)

    def send_payments(self, group: pullwire.Group, payments: list[Payment]) -> int:
        """Returns how many of `payments` got no decision."""
        self._unanswered_ids = {payment.id for payment in payments}
        for number, payment_id, account, amount, decision in payments:
            payload = f"{payment_id} {account} {amount} {decision or ''}".strip().encode()
            while not group.try_send(payload, tag=number, key=account):
                self.poll_sender(POLL_TIMEOUT)
        self.drain_outbox()
        return len(self._unanswered_ids)


def parse_seed(text: str) -> pullwire.ReceiverAddress:
    name, address = text.split("=")
    return pullwire.ReceiverAddress(name, [address])


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", metavar="CREDENTIALS_DIRECTORY")
    parser.add_argument("seeds", metavar="NAME=HOST:PORT", type=parse_seed, nargs="+")
    parser.add_argument(
        "--ledger-ids",
        metavar="FILE",
        type=Path,
        help="after a restore of the ledger, resend the decided payments whose ids FILE lacks",
    )
    arguments = parser.parse_args()
    logging.basicConfig(level=logging.INFO)
    database = sqlite3.connect("payments.db")
    database.execute(CREATE_PAYMENTS)
    kinds = ("certificate", "private_key", "authority")
    with pullwire.Sender(
        pullwire.Credentials.load_files(*(f"{arguments.directory}/{kind}.pem" for kind in kinds)),
        outbox="outbox",
        outbox_name="payments",
    ) as sender:
        group = sender.connect_group("payments", arguments.seeds, lane_count=8)
        gateway = Gateway(sender, database)
        # The table says what to send. `last_stored_tag` would skip the new rows of a restored one.
        gateway.drain_outbox()
        if arguments.ledger_ids:
            payments = list_lost_payments(database, set(arguments.ledger_ids.read_text().split()))
        else:
            payments = list_undecided_payments(database)
        unanswered_count = gateway.send_payments(group, payments)
    print(f"{len(payments)} payments sent, {unanswered_count} without a decision")
    return 1 if unanswered_count else 0


if __name__ == "__main__":
    sys.exit(main())
