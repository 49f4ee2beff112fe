"""Known issues of a Python consumer's signals."""

import sys

from endpoint_case import EndpointCase
from expected_failure import OBSERVATION_TIMEOUT, check_known_issue

# The real race is between two system calls at the start of a callback, and takes about 1 of 400
# signals on an overloaded host. This delivers the signal to the same thread.
CONSUMER_SCRIPT = f"""
import signal, sys, threading, time, pullwire.sql
signal.signal(signal.SIGINT, signal.default_int_handler)
def apply(transaction, messages):
    time.sleep(1)
    signal.pthread_kill(threading.get_ident(), signal.SIGINT)
credentials = pullwire.Credentials.load_files(*sys.argv[2:])
database = pullwire.sql.Sqlite("ledger.db")
with pullwire.sql.Consumer(credentials, database=database, listen=[sys.argv[1]], apply=apply):
    start_time = time.monotonic()
    try:
        while True:
            threading.Event().wait({OBSERVATION_TIMEOUT})
    except KeyboardInterrupt:
        print(time.monotonic() - start_time)
"""


class ConsumerSignalTest(EndpointCase):
    def test_callback_takes_interrupt_from_main_thread(self) -> None:
        arguments = ["-c", CONSUMER_SCRIPT, self.address, *self.list_pem_files("agg")]
        consumer = self.start_program(sys.executable, *arguments)
        self.open_sender().connect("agg", [self.address]).send(b"x")
        self.assertEqual(consumer.wait_for_exit(), 0)
        check_known_issue(
            float(consumer.read_output()) < OBSERVATION_TIMEOUT,
            "KeyboardInterrupt is raised only when the main thread's wait has ended",
        )
