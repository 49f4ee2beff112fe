#!/usr/bin/env python3
"""Book or refuse each payment of payment_gateway.py once, also if it is submitted again.

Usage: payment_aggregator.py CREDENTIALS_DIRECTORY ADDRESS:PORT DATABASE PUBLIC_HOST:PORT
"""

import logging
import re
import signal
import sys
import time
from pathlib import Path
from typing import NamedTuple

import pullwire
from pullwire.sql import BatchMessage, Consumer, Postgres, Transaction

# These run at every start of every member.
SCHEMA = [
    "CREATE TABLE IF NOT EXISTS accounts (id BIGINT PRIMARY KEY, balance BIGINT NOT NULL)",
    """CREATE TABLE IF NOT EXISTS decisions (
         id TEXT PRIMARY KEY, position BIGSERIAL, sender_name TEXT NOT NULL,
         account BIGINT NOT NULL, amount BIGINT NOT NULL, decision TEXT NOT NULL)""",
]
LOCK_ACCOUNTS = """SELECT id, balance FROM accounts WHERE id = ANY ($1::text::bigint[])
                   ORDER BY id FOR NO KEY UPDATE"""
INSERT_DECISION = """INSERT INTO decisions (id, sender_name, account, amount, decision)
                     VALUES ($1, $2, $3, $4, $5)"""
PAYMENT_PATTERN = re.compile(rb"([0-9a-f]{32}) (\d{1,15}) (-?\d{1,15})(?: (booked|refused))?")
REJECTED_INVALID_PAYMENT = 1
# An operator creates a file here for each gateway that resends what a restore has lost.
RECOVERY_DIRECTORY = Path("recovering")


class Payment(NamedTuple):
    id: str
    account: int
    amount: int
    # Set if the ledger had decided this payment before a restore.
    decision: str


def parse_payment(message: BatchMessage) -> Payment | None:
    match = PAYMENT_PATTERN.fullmatch(message.payload)
    if not match:
        return None
    return Payment(match[1].decode(), int(match[2]), int(match[3]), (match[4] or b"").decode())


def list_recovering_senders() -> list[str]:
    return [path.name for path in RECOVERY_DIRECTORY.glob("*")]


def decide_payment(
    transaction: Transaction, sender_name: str, payment: Payment, balances: dict[int, int]
) -> str:
    """Records a refusal too. `reject` would leave no row, so a resubmission could be booked."""
    if payment.decision and sender_name not in list_recovering_senders():
        raise PermissionError(f"{RECOVERY_DIRECTORY} has no file for {sender_name}")
    has_funds = payment.account in balances and balances[payment.account] + payment.amount >= 0
    decision = payment.decision or ("booked" if has_funds else "refused")
    if decision == "booked":
        # If a restore has lost the account, the KeyError retries the payment until it exists.
        balances[payment.account] += payment.amount
        update = "UPDATE accounts SET balance = balance + $2 WHERE id = $1"
        transaction.execute(update, payment.account, payment.amount)
    row = (payment.id, sender_name, payment.account, payment.amount, decision)
    transaction.execute(INSERT_DECISION, *row)
    return decision


def apply_payments(transaction: Transaction, messages: list[BatchMessage]) -> None:
    payments = [parse_payment(message) for message in messages]
    # Locks that are taken message by message would deadlock with those of other workers.
    accounts = ",".join(str(payment.account) for payment in payments if payment)
    balances = {row[0]: row[1] for row in transaction.query(LOCK_ACCOUNTS, f"{{{accounts}}}")}
    for message, payment in zip(messages, payments):
        if not payment:
            return transaction.reject(message, REJECTED_INVALID_PAYMENT, "malformed payment")
        query = "SELECT sender_name, account, amount, decision FROM decisions WHERE id = $1"
        rows = transaction.query(query, payment.id)
        if not rows:
            decision = decide_payment(transaction, message.sender_name, payment, balances)
        elif rows[0][:3] == (message.sender_name, payment.account, payment.amount):
            decision = rows[0][3]
        else:
            return transaction.reject(message, REJECTED_INVALID_PAYMENT, "another payment's id")
        transaction.set_reply(message, f"{payment.id} {decision}")


def main(directory: str, address: str, database: str, public_address: str) -> None:
    kinds = ("certificate", "private_key", "authority")
    with Consumer(
        pullwire.Credentials.load_files(*(f"{directory}/{kind}.pem" for kind in kinds)),
        listen=[address],
        member=pullwire.MemberOptions("payments", [public_address]),
        database=Postgres(database),
        schema=SCHEMA,
        apply=apply_payments,
    ) as consumer:
        print(consumer.receiver.get_addresses()[0], flush=True)
        while True:
            for sender_name in list_recovering_senders():
                consumer.receiver.acknowledge_lost_receipts(sender_name)
            time.sleep(0.2)


if __name__ == "__main__":
    if len(sys.argv) != 5:
        sys.exit(__doc__)
    logging.basicConfig(level=logging.INFO)
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(0))
    main(*sys.argv[1:])
