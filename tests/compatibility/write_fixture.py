"""Writes the stores that tests/store/released_stores_test.cpp opens, with the imported pullwire.

Usage: write_fixture.py PKI_DIRECTORY OUTPUT_DIRECTORY directory|sqlite|CONNECTION_STRING

Tag 1 has an unacknowledged outcome in the outbox, and the tags 2 to 43 are pending. The receiver
has consumed tag 2 with a reply, and rejected tag 3. Each byte of a payload is its tag.
"""

import contextlib
import sys
from pathlib import Path

import pullwire
import pullwire.sql

pki_directory, output_directory, store = Path(sys.argv[1]), Path(sys.argv[2]), sys.argv[3]


def load_credentials(name):
    files = ("certificate.pem", "private_key.pem", "authority.pem")
    return pullwire.Credentials.load_files(*(pki_directory / name / file for file in files))


output_directory.mkdir(parents=True)
receipts = output_directory / "receipts"
if store == "sqlite":
    receipts = pullwire.sql.open_receipt_store(pullwire.sql.Sqlite(f"{receipts}.db"))
elif store != "directory":
    receipts = pullwire.sql.open_receipt_store(pullwire.sql.Postgres(store))
receiver = pullwire.Receiver(
    load_credentials("receiver.test"),
    listen=["127.0.0.1:0"],
    receipts=receipts,
    audit=pullwire.AuditOptions(output_directory / "audit"),
)
sender = pullwire.Sender(load_credentials("sender.test"), outbox=output_directory / "outbox")
connection = sender.connect("receiver.test", receiver.get_addresses())
for tag in range(1, 44):
    payload = bytes([tag]) * (100 if tag % 2 else 2**20)
    connection.send(payload, tag=tag, headers=[pullwire.Header("currency", "EUR")])
first, second, third = (receiver.receive(10) for _ in range(3))
first.consume(b"first")
completions = sender.poll_completions(10)
with contextlib.suppress(pullwire.Timeout):
    sender.close(0)
second.consume(b"second")
third.reject(7, "third")
receiver.close(10)
