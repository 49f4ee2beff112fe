# The ingress rule on Linux

A tc program cannot read a qdisc's backlog, yet must trim by it.

| Problem | Choice | Rejected, without a measurement |
| --- | --- | --- |
| Beside TCP, pullwire's service rate varies between its share and the link | A fluid model of all three HTB classes, 1/64 slower than the link | One virtual queue: at the link rate it underestimates, at the share it trims on an idle link. A short real class for marked packets: it reorders a path. |
| The qdisc charges a trimmed packet its former length | Redirect a copy to the same interface | |
| A segmentation-offload batch has one header | Save each segment's start, and emit one copy each. A batch with a granted segment passes whole. | Judging by the first segment, which can trim granted data |
| The checksum field's meaning depends on offload | Zero it, and add the pseudo-header's sum and the rest in two helper calls; the kernel skips the second under offload | A zero checksum, which IPv6 forbids |
| Headers can fill the link | A class capped at a quarter of the share | |

`benchmarks/ingress-rule.sh rule|plain SEED DIRECTORY` runs 600 gateways, two bursts of 16 KiB and a CUBIC flow through a
real 400 Mbit/s queue. Seeds 3 to 5 ran alternately. Every message was delivered, but the lab judged all six runs invalid.

| | Rule | tbf, no rule |
| --- | --- | --- |
| Marked packets trimmed | 21, 20, 18% | |
| Drops | `data` 0, 0, 100; `other` 18, 0, 0; `headers` none | 43, 0, 0 |
| p50, ms | 42, 62, 87 | 51, 48, 49 |
| Bursts, ms (the link needs 205) | 713 to 1,275 | 367 to 507 |
| TCP, Mbit/s | 134, 90, 124 | 163, 111, 140 |
| The emulator's p99 lateness upstream, ms | 176 to 210 | 0.7 to 5.5 |

The rule shows no gain here. The emulator was far later with it on an otherwise idle host; the cause is not isolated, nor is
that of the 100 drops. Its one shard also executes the forwarding and the BPF program, whose CPU cost is not measured.
Two earlier runs had no TCP traffic, because early demultiplexing made the kernel refuse to forward its segments.
