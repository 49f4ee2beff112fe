"""The Python consumer of compare_consumers.py, which describes the arguments."""

import signal
import sys

import pullwire
from pullwire import sql


def main() -> None:
    certificate, private_key, authority, database, batch_size, method, schema, text = sys.argv[1:]

    def apply(transaction: sql.Transaction, messages: list[sql.BatchMessage]) -> None:
        add_row = getattr(transaction, method)
        for message in messages:
            add_row(text, message.sender_name, message.id.sequence, message.payload)

    consumer = sql.Consumer(
        pullwire.Credentials.load_files(certificate, private_key, authority),
        database=sql.Sqlite(database) if database.startswith("/") else sql.Postgres(database),
        listen=["127.0.0.1:0"],
        io_threads=1,
        schema=[schema],
        apply=apply,
        max_batch_size=int(batch_size),
    )
    print(consumer.receiver.get_addresses()[0], flush=True)
    signal.pause()


if __name__ == "__main__":
    main()
