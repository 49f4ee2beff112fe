"""Messages that expire in a consumer's queue."""

import signal
import sqlite3
import sys
import threading
import time

from command_case import TIMEOUT, wait_until
from endpoint_case import EndpointCase
from pullwire import sql

LIFETIME = 2
LAST_SIZE = 5000
SENDER_SCRIPT = f"""
import sys, time, pullwire
credentials = pullwire.Credentials.load_files(*sys.argv[2:])
sender = pullwire.Sender(credentials, outbox=pullwire.IN_MEMORY)
connection = sender.connect("agg", [sys.argv[1]])
connection.send(b"first")
sys.stdin.readline()
connection.send(b"expiring", expires_at=time.time() + {LIFETIME})
connection.send(b"successor")
connection.send(b"unordered".ljust({LAST_SIZE}), ordered=False)
while True:
    for completion in sender.poll_completions(1):
        print(completion.outcome, flush=True)
"""


class ConsumerExpiryTest(EndpointCase):
    def test_expired_message_of_a_paused_sender_is_not_applied(self) -> None:
        payloads: list[bytes] = []
        may_continue = threading.Event()

        def apply(_: sql.Transaction, messages: list[sql.BatchMessage]) -> None:
            payloads.extend(bytes(message.payload).strip() for message in messages)
            may_continue.wait(TIMEOUT)

        database = sql.Sqlite(self.directory / "ledger.db")
        consumer = sql.Consumer(
            self.load_credentials("agg"), database=database, listen=[self.address], apply=apply
        )
        self.addCleanup(consumer.close, 0)
        self.addCleanup(may_continue.set)
        arguments = ["-c", SENDER_SCRIPT, self.address, *self.list_pem_files("gw1")]
        sender = self.start_program(sys.executable, *arguments)
        wait_until(lambda: payloads)
        sender.child.stdin.write(b"\n")
        sender.child.stdin.flush()
        wait_until(lambda: consumer.receiver.get_statistics().unconsumed_bytes > LAST_SIZE)
        sender.child.send_signal(signal.SIGSTOP)
        # A message may be handed over for a second after its expiry.
        time.sleep(LIFETIME + 1.5)
        may_continue.set()
        wait_until(lambda: b"unordered" in payloads)
        sender.child.send_signal(signal.SIGCONT)
        wait_until(lambda: len(sender.read_output().split()) == 4)
        self.assertCountEqual(payloads, [b"first", b"unordered", b"successor"])
        self.assertCountEqual(sender.read_output().split(), ["delivered"] * 3 + ["not_delivered"])

    def test_no_message_is_applied_after_it_expired_in_a_lock_wait(self) -> None:
        payloads: list[bytes] = []
        path = self.directory / "ledger.db"
        consumer = sql.Consumer(
            self.load_credentials("agg"),
            database=sql.Sqlite(path),
            listen=[self.address],
            apply=lambda _, messages: payloads.extend(bytes(m.payload) for m in messages),
        )
        self.addCleanup(consumer.close, 0)
        sender = self.open_sender()
        connection = sender.connect("agg", [self.address])
        connection.send(b"first")
        self.take_completions(sender)
        client = sqlite3.connect(path, TIMEOUT, isolation_level=None)
        self.addCleanup(client.close)

        def get_held_bytes() -> int:
            return consumer.receiver.get_statistics().unconsumed_bytes

        for _ in range(2):
            client.execute("BEGIN IMMEDIATE")
            connection.send(bytes(LAST_SIZE), expires_at=time.time() + 1)
            # On a busy host it may expire before it is transmitted.
            deadline = time.monotonic() + 10
            wait_until(lambda: get_held_bytes() >= LAST_SIZE or time.monotonic() > deadline)
            time.sleep(2.5)
            client.rollback()
            self.take_completions(sender)
        self.assertEqual(len(payloads), 1)
