"""Python code on the library's threads. Each test has a process of its own."""

import sys
from pathlib import Path

from command_case import CommandCase

PRELUDE = f"""
import sys
sys.path.append({str(Path(__file__).parent)!r})
import threading, time, pullwire
from test_receipt_store import DictionaryStore, DictionaryTransaction
files = [f"pki/agg/{{kind}}.pem" for kind in ("certificate", "private_key", "authority")]
credentials = pullwire.Credentials.load_files(*files)
sender = pullwire.Sender(credentials, outbox=pullwire.IN_MEMORY)
def open_receiver(receipts=pullwire.IN_MEMORY, **options):
    return pullwire.Receiver(credentials, listen=sys.argv[1:], receipts=receipts, **options)
def send_message():
    sender.connect("agg", sys.argv[1:]).send(b"x")
"""

# In another module, a running callback does not keep the script's receiver from being destroyed.
SLOW_CALLBACKS = b"""
import threading, time
is_running = threading.Event()
def run_for(duration, *_):
    is_running.set()
    deadline = time.monotonic() + duration
    while time.monotonic() < deadline:
        time.sleep(0.001)
"""


class CallbackThreadTest(CommandCase):
    def run_script(self, script: str) -> str:
        return self.run_program(sys.executable, "-c", PRELUDE + script, self.address).stdout

    def test_exit_during_a_callback(self) -> None:
        self.write_file("slow_callbacks.py", SLOW_CALLBACKS)
        script = """
import functools, slow_callbacks
pullwire._endpoints.EXIT_TIMEOUT = {timeout}
store = DictionaryStore()
store.begin_transaction = callback = functools.partial(slow_callbacks.run_for, {duration})
receiver = open_receiver({option})
send_message()
slow_callbacks.is_running.wait()
"""
        for option in ("authorize=callback", "receipts=store"):
            for duration, timeout in ((0.2, 60), (600, 0)):
                with self.subTest(option=option, duration=duration):
                    self.run_script(
                        script.format(option=option, duration=duration, timeout=timeout)
                    )

    def test_thread_local_values_last_until_their_thread_ends(self) -> None:
        script = """
import weakref
local, transactions, results = threading.local(), weakref.WeakSet(), set()
class Transaction(DictionaryTransaction):
    def close(self):
        results.add(getattr(local, "transaction", None) is self)
        super().close()
class Store(DictionaryStore):
    def begin_transaction(self, kind):
        local.transaction = Transaction(self)
        transactions.add(local.transaction)
        return local.transaction
receiver = open_receiver(Store())
send_message()
receiver.receive().consume()
sender.flush()
del receiver
print(results, len(transactions))
"""
        self.assertEqual(self.run_script(script), "{True} 0\n")

    def test_a_receiver_that_is_collected_in_its_store_call_frees_its_port(self) -> None:
        script = """
import contextlib
receivers = [open_receiver(DictionaryStore())]
send_message()
message = receivers[0].receive()
DictionaryTransaction.commit = lambda self: receivers.clear()
message.consume()
while True:
    with contextlib.suppress(pullwire.Error), open_receiver():
        break
    time.sleep(0.01)
"""
        self.run_script(script)

    def test_logging_outlasts_the_default_socket_timeout(self) -> None:
        script = """
import logging.handlers, queue, socket
records = queue.Queue()
logging.basicConfig(level=logging.INFO, handlers=[logging.handlers.QueueHandler(records)])
socket.setdefaulttimeout(0)
receiver = open_receiver()
send_message()
# Each end logs one.
for _ in range(2):
    while "connected" not in records.get().getMessage():
        pass
"""
        self.run_script(script)

    def test_the_log_thread_takes_no_signal_and_no_standard_descriptor(self) -> None:
        script = """
import os, signal
os.close(0)
receiver = open_receiver()
signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGTERM])
os.kill(os.getpid(), signal.SIGTERM)
print(signal.sigwait([signal.SIGTERM]).name, "socket" in os.path.realpath("/proc/self/fd/0"))
"""
        self.assertEqual(self.run_script(script), "SIGTERM False\n")

    def test_ctrl_c_ends_the_close_of_a_consumer_in_an_outage(self) -> None:
        script = """
import contextlib, signal, sqlite3
from pullwire import sql
has_failed = threading.Event()
def apply(transaction, messages):
    has_failed.set()
    raise pullwire.Error("storage", "the database is down")
signal.signal(signal.SIGALRM, signal.default_int_handler)
options = {"database": sql.Sqlite("ledger.db", 0.5), "apply": apply, "listen": sys.argv[1:]}
with contextlib.suppress(KeyboardInterrupt), sql.Consumer(credentials, **options) as consumer:
    send_message()
    has_failed.wait()
    database = sqlite3.connect("ledger.db", timeout=60)
    database.execute("BEGIN IMMEDIATE")
    signal.setitimer(signal.ITIMER_REAL, 0.3)
    consumer.close(None)
    time.sleep(60)
"""
        self.run_script(script)
