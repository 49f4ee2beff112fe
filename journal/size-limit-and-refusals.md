# Reserved headers and the library's own refusals

Up to 256 bytes of headers named `pullwire-*` do not count toward `max_message_size`, and the library answers `unknown` when it refuses a message that may have had an effect.

This supersedes [bugs/raw-file-near-lowered-limit.md](bugs/raw-file-near-lowered-limit.md).

## The problem

`send --raw` adds an 82-byte source header, which tells the receiver the age of the file. A file within 82 bytes of the limit lost that header or was rejected. A receiver that restarted with a lower
limit also answered `rejected` for a message that its predecessor had handed over.

## The size limit

| Option | Result |
| --- | --- |
| Wait for the receiver's limit, and omit the header if it does not fit | The former code. A limit that falls later still rejects the file. |
| No header on raw files | The first prototype. Every raw file was flagged. |
| Leave reserved headers out of the limit | Chosen. |

Before a message has arrived, the receiver knows only its total size. It refuses at once what exceeds the limit by over 256 bytes, and checks the counted size when the message is complete. A peer
thus gains at most 256 bytes for each message, and never a larger payload.

Every byte is charged to `memory_budget`. A budget of exactly `max_message_size` is valid, so one such message must still fit:

| Attempt | Result |
| --- | --- |
| Raise the budget to the largest message with its headers | Ordinary messages then passed the configured budget too. Two fuzz targets and over 40 simulator tests failed. |
| Admit such a message only while nothing else is reserved | Chosen. The first version stalled two regression seeds and two retry tests, because the threshold for evictions underflowed. |

The sender accepts a message by its counted size and charges its whole size, so `send_buffer` and the outbox's `max_size` need no special case.

## Refusals

A refusal for the size or for an unknown header is judged like a cancellation. It is `rejected` if the message is unflagged or the receiver is transactional, and otherwise `unknown`. The store keeps
`forgotten` for it, which has no code. Storing the code would change every row format, and storing `rejected` would make `inspect` and the settled tags claim too much. So the code and the reason travel only
in the outcome of the session that refused the message. If that session ends first, the sender hears a plain `unknown`.

In the simulator every second start of a receiver does not know one header. The oracle fails a `rejected` for a message that took effect; it catches the planted bug
`library_rejects_what_took_effect` at seed 48. The three tests of `ReceiverRejectionTest` keep their assertions with a transactional receiver, and `FlaggedRefusalTest` covers the other kind.
