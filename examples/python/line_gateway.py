"""Sends each line of standard input as a message, and prints its outcome.

Usage: line_gateway.py CERTIFICATE PRIVATE_KEY AUTHORITY RECEIVER_NAME HOST:PORT
"""

import sys

import pullwire


def print_outcomes(sender: pullwire.Sender, timeout: float) -> None:
    # An outcome occupies the send buffer until it is acknowledged.
    for completion in sender.poll_completions(timeout):
        print(f"line {completion.tag}: {completion.outcome}")
        completion.acknowledge()


def main(certificate: str, private_key: str, authority: str, name: str, address: str) -> None:
    credentials = pullwire.Credentials.load_files(certificate, private_key, authority)
    with pullwire.Sender(credentials, outbox=pullwire.IN_MEMORY) as sender:
        connection = sender.connect(name, [address])
        for line_number, line in enumerate(sys.stdin.buffer, 1):
            while not connection.try_send(line, tag=line_number):
                print_outcomes(sender, 1)
            print_outcomes(sender, 0)
        sender.flush()
        print_outcomes(sender, 0)


if __name__ == "__main__":
    main(*sys.argv[1:])
