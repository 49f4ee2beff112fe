"""Sends each line of standard input as a message, and prints its outcome.

Usage: line_gateway.py CERTIFICATE PRIVATE_KEY AUTHORITY RECEIVER_NAME HOST:PORT
"""

import sys

import pullwire


def print_outcomes(sender: pullwire.Sender, timeout: float) -> bool:
    """Returns whether every outcome was `delivered`."""
    completions = sender.poll_completions(timeout)
    for completion in completions:
        print(f"line {completion.tag}: {completion.outcome}", flush=True)
        completion.acknowledge()  # Until then, the outcome occupies the send buffer.
    return all(completion.outcome is pullwire.Outcome.DELIVERED for completion in completions)


def main(certificate: str, private_key: str, authority: str, name: str, address: str) -> int:
    credentials = pullwire.Credentials.load_files(certificate, private_key, authority)
    sender = pullwire.Sender(credentials, outbox=pullwire.IN_MEMORY)
    is_all_delivered = True
    try:
        with sender:
            connection = sender.connect(name, [address])
            for line_number, line in enumerate(sys.stdin.buffer, 1):
                while not connection.try_send(line, tag=line_number):
                    is_all_delivered &= print_outcomes(sender, 1)
                is_all_delivered &= print_outcomes(sender, 0)
            sender.flush()
    finally:
        # Also after an error or Ctrl-C, closing has given each accepted line an outcome.
        is_all_delivered &= print_outcomes(sender, 0)
    return 0 if is_all_delivered else 1


if __name__ == "__main__":
    sys.exit(main(*sys.argv[1:]))
