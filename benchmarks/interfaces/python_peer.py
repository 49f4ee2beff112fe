"""The Python end of compare_interfaces.py. The first argument is "blocking" or "asyncio"."""

import asyncio
import contextlib
import sys
import time

import pullwire

BURST_BYTES = 4 * 2**20


def consume_checked(messages: list[pullwire.Message], size: int) -> None:
    for message in messages:
        payload = message.payload
        if len(payload) != size or payload[-1] != ord("x"):
            sys.exit("unexpected payload")
    pullwire.consume_all(messages)


async def receive_async(receiver: pullwire.Receiver, size: int) -> None:
    adapter = pullwire.AsyncReceiver(receiver)
    while True:
        consume_checked(await adapter.receive_batch(), size)


def run_receiver(credentials: pullwire.Credentials, is_async: bool, size: int) -> None:
    receiver = pullwire.Receiver(
        credentials,
        listen=["127.0.0.1:0"],
        receipts=pullwire.IN_MEMORY,
        link_rate=100 * 125_000_000,
        io_threads=1,
    )
    print(receiver.get_addresses()[0], flush=True)
    if is_async:
        asyncio.run(receive_async(receiver, size))
    while True:
        consume_checked(receiver.receive_batch(), size)


def send_blocking(sender: pullwire.Sender, address: str, payload: bytes, seconds: int) -> int:
    connection = sender.connect("receiver", [address])
    delivered_count = 0
    end = time.monotonic() + seconds
    while time.monotonic() < end:
        sent_bytes = 0
        while sent_bytes < BURST_BYTES and connection.try_send(payload):
            sent_bytes += len(payload)
        for completion in sender.poll_completions(0.01 if sent_bytes < BURST_BYTES else 0):
            delivered_count += completion.outcome is pullwire.Outcome.DELIVERED
            completion.acknowledge()
    return delivered_count


async def send_async(sender: pullwire.Sender, address: str, payload: bytes, seconds: int) -> int:
    adapter = pullwire.AsyncSender(sender)
    connection = adapter.connect("receiver", [address])
    delivered_count = 0

    async def send_forever() -> None:
        while True:
            await connection.send(payload)

    with contextlib.suppress(TimeoutError):
        async with asyncio.timeout(seconds), asyncio.TaskGroup() as tasks:
            tasks.create_task(send_forever())
            async for completion in adapter:
                delivered_count += completion.outcome is pullwire.Outcome.DELIVERED
                completion.acknowledge()
    return delivered_count


def main() -> None:
    mode, certificate, private_key, authority, size, *target = sys.argv[1:]
    credentials = pullwire.Credentials.load_files(certificate, private_key, authority)
    if not target:
        run_receiver(credentials, mode == "asyncio", int(size))
    compression = list(pullwire.Compression)[int(target[2])]
    sender = pullwire.Sender(credentials, outbox=pullwire.IN_MEMORY, compression=compression)
    arguments = (sender, target[0], sys.stdin.buffer.read(), int(target[1]))
    print(asyncio.run(send_async(*arguments)) if mode == "asyncio" else send_blocking(*arguments))


if __name__ == "__main__":
    main()
