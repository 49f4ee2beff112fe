# No grant for 4 s on an idle link

## Problem

In `grant-stall.toml` the round trips rise under a light load. The controller takes that delay for a queue, and cuts the rate from 1,000 MB/s to the load,
about 1 MB/s. A burst then books the whole buffer at that rate. The calendar stores link time, so it stayed full for 4 s even after the rate had returned.

## Design

1. **A train disproves the rate.** A queue that this receiver causes lets none of its packet trains arrive much faster than its rate. So a train at over eight times
   a rate that was cut for a network delay raises the rate to 75% of the train's, and makes the present delay the base. The standing credit of a burst is such a train.
2. **The calendar shrinks** its reservations when the rate more than doubles at once.
3. **A predicted queue lasts at most 100 ms,** or one round trip. A longer one is measured anyway.

## Results

Simulated: 96 variants of the scenario, with seeds 1 and 2, 10 to 500 messages/s, a round trip of 30 or 60 ms, and the burst 0.1 to 1.3 s after the rise.

| Rules | Bursts over 200 ms | Over 1 s | Longest, ms |
| --- | --- | --- | --- |
| None | 34 | 13 | 3,046 |
| 2 and 3 | 27 | 7 | 1,521 |
| 1 and 3 | 28 | 0 | 931 |
| 1 and 2 | 4 | 0 | 287 |
| All | 4 | 0 | 287 |
| All, and the later [backlog recovery](backlog-recovery.md) | 8 | 0 | 287 |

A factor of 4 instead of 8 gave the same figures. Rule 3 gains nothing here. It remains for a rate that was cut for a backlog in the sockets, which no train can disprove.
Of 300 random networks from seed 9100000, 38 fail instead of 40.

The longest bursts come 100 ms after the round trips have tripled, and the longest drops 4%. A burst of 32 KiB from 200 senders took up to 214 ms with a round trip of 60 ms.

Restoring any rate below a tenth of the *peak* train rate was not built. That peak is remembered for 20 s, so it would also overload a link that has really become slow.
