# Compression

## The problem

Payment batches shrink 2 to 5 times, and both the tail latency and the CPU time follow the number of packets. Three things made it more than a call of a codec:
the memory budget must hold when a message expands 1,000-fold, the I/O threads are the receiver's bottleneck, and a malformed payload is found only after its message has been queued.

## Decisions

| Question | Chosen | Rejected, by reasoning and not by measurement |
| --- | --- | --- |
| Where the original size travels | In every data frame and in the waiting list, as the *saved size*. Admission reserves the original size. | Inside the payload: memory would be reserved only after the transfer, and complete messages could deadlock while they wait for it. |
| Where to decompress | In `receive`, after the queue's lock is released. Every way of receiving passes there. | On the I/O thread. Lazily in `payload()`, which cannot report an error. A thread pool, which adds a wake-up. |
| Memory for the output | In place. The compressed bytes lie at the start of a buffer of the original size, in independent blocks of 256 KiB, and expand from the last block to the first. | A second buffer: a budget of one largest message could not hold both. The codecs' own in-place modes need a margin beyond the original size. |
| Headers | Uncompressed, after the payload, so the I/O thread can still refuse an unknown one. | Compressing them would also mix tokens with the payload. |
| The sender's capacity | The original size must fit, and the compressed size is charged. The check precedes the compression, so a full sender compresses nothing. | Compressing first repeats the work at each `would_block`. |
| An earlier release | A flag in the message record and a new type of segment record, both of which it refuses. | A new log version would send every existing outbox through the import, which refuses any damage. |
| The default | Off. A batch mixes a payer's text with other people's data, and its size can reveal that data. | |

## What it gains and costs

In the simulator, LZ4 alone takes the p99 of `peak-payments` from 62.9 to 53.0 ms, and the p99.9 from 125.9 to 82.8 ms (5 s, one seed, no codec time). On loopback it lowers one thread's
throughput by 20 to 45%, and zstd by 55 to 80%; [compression.md](../docs/compression.md#figures) has the table. An earlier experiment cut the peak's sizes as LZ4 does, without a codec: CPU time per message
fell from 64 to 41 µs at the aggregator, and from 243 to 173 µs at a gateway.

Thread CPU time of `PayloadCodec` on 32 MiB of the lab's payloads, in one run on a loaded AMD EPYC:

| Size | Codec | Ratio | Compress, µs | Decompress, µs | Failed attempt on random bytes, µs |
| --- | --- | --- | --- | --- | --- |
| 2 KiB | LZ4 | 1.58 | 3.6 | 0.9 | 1.1 |
| 2 KiB | zstd 1 | 2.17 | 13.1 | 5.1 | 3.2 |
| 64 KiB | LZ4 | 2.49 | 121 | 27 | 6.4 |
| 64 KiB | zstd 1 | 3.94 | 204 | 45 | 12 |
| 4 MiB | LZ4 | 2.53 | 7,450 | 1,210 | 450 |
| 4 MiB | zstd 1 | 4.06 | 12,140 | 2,840 | 690 |

Four runs of 10 gateways on real sockets, with pullwire and striped TCP, showed no violation. Three were invalid because the machine was loaded, so they give no comparison.

## Wrong guesses

- The first version cleared each output block, because an LZ4 match at distance 0 was expected to copy the buffer's earlier contents, which are another sender's message.
  LZ4 1.9.4 writes zeros there: none of 7.5 million such blocks leaked a byte. The clearing is gone; a test and the fuzzer check the linked library.
- The lab's checker compared a gateway's unconfirmed original bytes with its send buffer, and so failed any compressed run that filled the buffer. `SendBufferMeter` now compresses
  the pending messages again once their sum exceeds the limit.
- The interface benchmark polled for outcomes only when the send buffer was full. With compression that took a whole run, and the rates came out as multiples of 65,536.
- Compressed seeds stalled twice in 2,760 runs. The cause was in the receipt log's reply pages, and not in compression.

## Checks

Release 0.2.0 refused two outboxes with zstd messages, one with only a journal and one with segments, and changed neither. libFuzzer ran 98,000 inputs with ASan and UBSan without a finding;
the two codec libraries are not instrumented. The simulator catches four planted bugs.
