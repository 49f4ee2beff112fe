"""Receipt stores that are written in Python."""

import concurrent.futures
import threading
import unittest.mock
from typing import cast

import pullwire
from endpoint_case import EndpointCase
from pullwire import ClaimResult, StoredRow


class DictionaryStore:
    """Runs one transaction at a time."""

    def __init__(self) -> None:
        self.rows: dict[bytes, StoredRow] = {}
        self.lock = threading.Lock()
        self.is_failing = False

    def get_id(self) -> bytes:
        return b"0123456789abcdef"

    def begin_transaction(self, kind: pullwire.TransactionKind) -> "DictionaryTransaction":
        return DictionaryTransaction(self)

    def commit_claim(self, receipt: pullwire.Receipt) -> ClaimResult:
        transaction = DictionaryTransaction(self)
        [result] = pullwire.claim_receipts(transaction, [receipt])
        transaction.commit()
        transaction.close()
        return result


class DictionaryTransaction:
    def __init__(self, store: DictionaryStore) -> None:
        store.lock.acquire()
        self.store = store
        self.rows = dict(store.rows)

    def lock_rows(self, keys: list[bytes]) -> None:
        pass

    def read_rows(self, keys: list[bytes]) -> list[StoredRow]:
        """Returns memoryviews, as psycopg2 does."""
        rows = [self.rows[key] for key in keys if key in self.rows]
        return [row._replace(value=cast(bytes, memoryview(row.value))) for row in rows]

    def list_rows(self, begin: bytes, end: bytes, max_count: int) -> list[StoredRow]:
        return sorted(row for row in self.rows.values() if begin <= row.key < end)[:max_count]

    def write_rows(self, rows: list[StoredRow]) -> None:
        self.rows.update({row.key: row for row in rows})
        self.rows = {key: row for key, row in self.rows.items() if row.value}

    def commit(self) -> None:
        if self.store.is_failing:
            raise OSError("the database is down")
        self.store.rows = self.rows

    def close(self) -> None:
        self.store.lock.release()


class ReceiptStoreTest(EndpointCase):
    def setUp(self) -> None:
        super().setUp()
        self.store = DictionaryStore()
        self.receiver, self.sender = self.open_receiver(receipts=self.store), self.open_sender()
        self.connection = self.sender.connect("agg", [self.address])
        self.connection.send(b"first", tag=1)
        self.message = self.receive_message(self.receiver)

    def expect_failed_write(self, cause: str) -> None:
        self.message.consume()
        event = self.wait_for_event(self.receiver, pullwire.EventKind.STORAGE_FAILED)
        self.assertIn(cause, str(event.error))
        self.assertEqual(self.sender.poll_completions(0), [])

    def test_failing_store_confirms_nothing_until_it_recovers(self) -> None:
        self.store.is_failing = True
        self.expect_failed_write("the database is down")
        self.store.is_failing = False
        self.assertEqual([c.outcome for c in self.take_completions(self.sender)], ["delivered"])

    def test_async_method_does_not_count_as_a_commit(self) -> None:
        async def commit(transaction: DictionaryTransaction) -> None:
            transaction.store.rows = transaction.rows

        with unittest.mock.patch.object(DictionaryTransaction, "commit", commit):
            self.expect_failed_write("commit must not be async")

    def test_future_does_not_count_as_a_write(self) -> None:
        result = concurrent.futures.Future[None]()
        with unittest.mock.patch.object(DictionaryTransaction, "write_rows", return_value=result):
            self.expect_failed_write("write_rows must return None, not Future")

    def test_error_names_the_field_of_a_bad_row(self) -> None:
        rows = [StoredRow(b"key", 1, cast(bytes, "text"))]
        with unittest.mock.patch.object(DictionaryTransaction, "read_rows", return_value=rows):
            self.expect_failed_write("value must be bytes-like, not str")

    def test_receipt_committed_before_a_restart_prevents_a_repeat(self) -> None:
        self.assertEqual(self.message.epoch, 1)
        rejection = self.message.make_rejection_receipt(4, "why")
        self.assertEqual(self.store.commit_claim(rejection), ClaimResult.GRANTED)
        self.assertEqual(self.store.commit_claim(rejection), ClaimResult.ALREADY_SETTLED)
        self.close_endpoint(self.receiver)

        receiver = self.open_receiver(receipts=self.store)
        self.connection.send(b"second", tag=2)
        message = self.receive_message(receiver)
        self.assertEqual(message.tag, 2)
        self.assertEqual(self.store.commit_claim(rejection), ClaimResult.FENCED)
        self.assertEqual(self.store.commit_claim(message.make_receipt()), ClaimResult.GRANTED)
        message.settle_committed(message.make_receipt())
        completions = self.take_completions(self.sender)
        outcomes = {c.tag: (c.outcome, c.rejection_reason) for c in completions}
        self.assertEqual(outcomes, {1: ("rejected", "why"), 2: ("delivered", "")})

    def test_imports_and_purges(self) -> None:
        consumed = pullwire.Verdict.CONSUMED
        receipt = pullwire.LegacyReceipt("old", bytes(16), 1, 0, 5, consumed, 4, 0, b"")
        pullwire.import_legacy_receipts(self.store, [receipt])
        self.assertEqual([pullwire.purge_receipts(self.store, "old") for _ in range(2)], [1, 0])

    def test_store_without_transactions_is_refused(self) -> None:
        self.assertRaisesRegex(TypeError, "begin_transaction", self.open_receiver, receipts=self)
