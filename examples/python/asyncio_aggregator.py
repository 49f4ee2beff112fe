"""Prints and consumes messages until Ctrl-C.

Usage: asyncio_aggregator.py CERTIFICATE PRIVATE_KEY AUTHORITY ADDRESS:PORT
"""

import asyncio
import contextlib
import sys

import pullwire


async def main(certificate: str, private_key: str, authority: str, address: str) -> None:
    credentials = pullwire.Credentials.load_files(certificate, private_key, authority)
    receiver = pullwire.Receiver(credentials, listen=[address], receipts=pullwire.IN_MEMORY)
    async with pullwire.AsyncReceiver(receiver) as messages:
        print("listening on", receiver.get_addresses()[0], flush=True)
        async for message in messages:
            with message:  # An exception releases the message, so that it comes again in order.
                print(message.sender_name, bytes(message.payload))
                sys.stdout.flush()  # Unlike `print`, this also fails if standard output is closed.
                message.consume()


if __name__ == "__main__":
    with contextlib.suppress(KeyboardInterrupt):
        asyncio.run(main(*sys.argv[1:]))
