"""Signals, interpreter exit, the examples and the wheel, each in a process of its own."""

import shutil
import signal
import sys
import zipfile

import pullwire
from command_case import SOURCE_DIRECTORY, TIMEOUT, CommandCase

PRELUDE = """
import os, signal, threading, pullwire
signal.signal(signal.SIGINT, signal.default_int_handler)
files = [f"pki/agg/{kind}.pem" for kind in ("certificate", "private_key", "authority")]
credentials = pullwire.Credentials.load_files(*files)
receiver = pullwire.Receiver(
    credentials, listen=["127.0.0.1:0"], receipts=pullwire.IN_MEMORY, authorize=lambda _: True
)
sender = pullwire.Sender(credentials, outbox=pullwire.IN_MEMORY, max_message_size=1024)
connection = sender.connect("agg", receiver.get_addresses(), send_buffer=1024)
connection.send(bytes(1024))
held = receiver.receive()
"""

INTERRUPT_CALL = """
threading.Timer(0.1, os.kill, (os.getpid(), signal.SIGINT)).start()
try:
    while True:
        {call}
except KeyboardInterrupt:
    print("interrupted")
"""


class ProcessTest(CommandCase):
    def test_ctrl_c_interrupts_every_wait(self) -> None:
        calls = ["receiver.receive()", "receiver.receive_batch()", "receiver.close(None)"]
        calls += ["sender.poll_completions()", "sender.flush()", "sender.close(None)"]
        calls += ["connection.send(b'x')", "connection.flush()"]
        for call in calls:
            with self.subTest(call):
                script = PRELUDE + INTERRUPT_CALL.format(call=call)
                result = self.run_program(sys.executable, "-c", script)
                self.assertEqual(result.stdout, "interrupted\n")

    def test_exit_with_open_endpoints_and_waiting_threads(self) -> None:
        script = """
for wait in (receiver.receive, sender.poll_completions, sender.flush):
    threading.Thread(target=wait, daemon=True).start()
"""
        self.run_program(sys.executable, "-c", PRELUDE + script)
        # This destructor runs during finalization, and outlasts the threads' current waits.
        script += """
import sys, time
class SlowExit:
    def __del__(self, sleep=time.sleep):
        sleep(0.3)
sys.modules["slow_exit"] = SlowExit()
"""
        self.run_program(sys.executable, "-c", PRELUDE + script)

    def test_exit_stores_the_acknowledgements_after_close(self) -> None:
        # The exit handler runs last, so no destructor can wait for the disk. The directory is
        # unlocked only once the acknowledgement is stored.
        script = """
import atexit, fcntl, os
def exit_if_unlocked():
    fcntl.flock(os.open("outbox", os.O_RDONLY), fcntl.LOCK_EX | fcntl.LOCK_NB)
    print("unlocked", flush=True)
    os._exit(0)
atexit.register(exit_if_unlocked)
import pullwire
files = [f"pki/agg/{kind}.pem" for kind in ("certificate", "private_key", "authority")]
credentials = pullwire.Credentials.load_files(*files)
sender = pullwire.Sender(credentials, outbox="outbox")
with pullwire.Receiver(credentials, listen=["127.0.0.1:0"], receipts=pullwire.IN_MEMORY) as peer:
    sender.connect("agg", peer.get_addresses()).send(b"x")
    peer.receive().consume()
    sender.close(None)
del peer
(completion,) = sender.poll_completions(0)
completion.acknowledge()
"""
        for _ in range(5):
            self.assertEqual(self.run_program(sys.executable, "-c", script).stdout, "unlocked\n")

    def test_a_forked_child_leaves_its_parents_endpoints_alone(self) -> None:
        script = """
import sys
def expect_closed(call, *arguments):
    try:
        call(*arguments)
    except pullwire.Closed:
        return
    os._exit(1)
for uses_endpoints in (False, True):
    if os.fork() == 0:
        with sender:
            if uses_endpoints:
                held.consume()
                expect_closed(connection.send, b"child")
                expect_closed(receiver.receive_batch)
            # ThreadSanitizer cannot start a thread in the child of a process with threads.
            if uses_endpoints and "libtsan" not in os.environ.get("LD_PRELOAD", ""):
                with pullwire.Sender(credentials, outbox=pullwire.IN_MEMORY) as own_sender:
                    own_sender.connect("agg", receiver.get_addresses())
                    while not own_sender.get_statistics().connections[0].connected:
                        own_sender.poll_completions(0.01)
            sys.exit()
    assert os.wait()[1] == 0
held.reject(7, "by the parent")
sender.flush()
[completion] = sender.poll_completions()
completion.acknowledge()
connection.send(b"parent")
print(completion.rejection_reason, bytes(receiver.receive().payload))
print(sender.get_statistics().connections[0].reconnects)
"""
        result = self.run_program(sys.executable, "-c", PRELUDE + script)
        self.assertEqual(result.stdout, "by the parent b'parent'\n0\n")

    def test_exit_during_handshakes_after_openssl_registered_its_handler(self) -> None:
        script = """
import ctypes
for _ in range(16):
    other = pullwire.Sender(credentials, outbox=pullwire.IN_MEMORY)
    globals().setdefault("connections", []).append(other.connect("agg", receiver.get_addresses()))
ctypes.CDLL(None).exit(0)
"""
        for _ in range(10):
            self.run_program(sys.executable, "-c", "import ssl" + PRELUDE + script)

    def test_a_receiver_may_be_collected_inside_authorize(self) -> None:
        script = """
collected = threading.Event()
def authorize(name):
    receivers.clear()
    collected.set()
    return True
options = {"listen": ["127.0.0.1:0"], "receipts": pullwire.IN_MEMORY, "authorize": authorize}
receivers = [pullwire.Receiver(credentials, **options)]
other = pullwire.Sender(credentials, outbox=pullwire.IN_MEMORY)
other.connect("agg", receivers[0].get_addresses())
collected.wait()
other.poll_completions(0.1)
"""
        self.run_program(sys.executable, "-c", PRELUDE + script)

    def test_examples_exchange_lines(self) -> None:
        examples = SOURCE_DIRECTORY / "examples/python"
        python = ["env", "--default-signal=INT", sys.executable]
        aggregator = self.start_program(
            *python, examples / "asyncio_aggregator.py", *self.list_pem_files("agg"), "127.0.0.1:0"
        )
        wait_for_line = aggregator.wait_for_output
        address = wait_for_line(lambda: aggregator.read_output().split("\n")[:-1])[0].split()[-1]
        gateway = [examples / "line_gateway.py", *self.list_pem_files("gw1")]
        result = self.run_program(sys.executable, *gateway, "agg", address, stdin="a\nb\n")
        self.assertEqual(result.stdout, "line 1: delivered\nline 2: delivered\n")
        aggregator.child.send_signal(signal.SIGINT)
        self.assertEqual(aggregator.child.wait(TIMEOUT), 0)
        self.assertIn("gw1 b'a\\n'\ngw1 b'b\\n'\n", aggregator.read_output())

    def test_wheel_is_typed_and_importable(self) -> None:
        shutil.copytree(SOURCE_DIRECTORY / "bindings/python", self.directory / "source")
        options = ["--no-build-isolation", "--no-index", "--no-cache-dir"]
        # It compiles the extension, which on a busy host takes longer than any other program.
        self.run_program(sys.executable, "-m", "pip", "wheel", *options, "./source", timeout=None)
        [wheel] = self.directory.glob(f"pullwire-{pullwire.__version__}-cp*.whl")
        with zipfile.ZipFile(wheel) as archive:
            self.assertLess({"pullwire/py.typed", "pullwire/_native.pyi"}, set(archive.namelist()))
            archive.extractall(self.directory)
        script = PRELUDE + "print(os.path.relpath(pullwire.__file__), len(held.payload))"
        result = self.run_program("env", "-u", "PYTHONPATH", sys.executable, "-c", script)
        self.assertEqual(result.stdout, "pullwire/__init__.py 1024\n")
