# The audit log

One (sender, tag) must be found among 100 million records in under 1 s, and recording must not delay 40,000 messages/s.

- **Asynchronous, with stated gaps.** A record in the receipt's commit would be complete, but would add its write to
  every confirmation. Instead each block states the time that it covers, and a reader derives what may be missing.
- **A Bloom filter per segment.** A lookup reads 4.5 KiB per 16 MiB segment and scans those that match. A range of tags
  per segment was rejected because the command's tags are hashes, and a global index because deletion would need compaction.

`pullwire-audit-benchmark DIRECTORY 100000000` (600 senders, a busy 32-core host) took 342 ns of CPU and 75 bytes per
record, which is 1.4% of a core at 40,000/s. It wrote 667,000 records/s, and the log reported one gap, whose cause was not kept.
A second run took 318 ns, had no gap, and answered a cold lookup in 92 ms.

| `pullwire inspect` on that log | Time |
| --- | --- |
| `--tag` alone: a scan | 7.1 s |
| `--sender` and `--tag`, files evicted from the page cache | 126, 100, 101 ms |
| The same, repeated | 42, 42, 32 ms |
