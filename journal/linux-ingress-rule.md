# The ingress rule on Linux

A tc program cannot read a qdisc's backlog, yet must trim by it.

| Problem | Choice | Rejected, without a measurement |
| --- | --- | --- |
| Beside TCP, pullwire's service rate varies between its share and the link | A fluid model of all three HTB classes, 1/64 slower than the link | One virtual queue: at the link rate it underestimates, at the share it trims on an idle link. A short real class for marked packets: it reorders a path. |
| The qdisc charges a trimmed packet its former length | Redirect a copy to the same interface | |
| A segmentation-offload batch has one header | Save each segment's start, and emit one copy each. A batch with a granted segment passes whole. | Judging by the first segment, which can trim granted data |
| The checksum field's meaning depends on offload | Zero it, and add the pseudo-header's sum and the rest in two helper calls; the kernel skips the second under offload | A zero checksum, which IPv6 forbids |
| Headers can fill the link | A class capped at a quarter of the share | |

One run of `benchmarks/ingress-rule.sh rule 1` (600 gateways, 400 Mbit/s, two bursts of 16 KiB) delivered all 6,543
messages. The rule trimmed 7,583 of 72,437 marked packets, and no queue dropped any. The host was busy and the lab
judged the run invalid, so its times (bursts of 977 and 952 ms, against 205 for the link) prove nothing. Its competing
TCP flow carried no data, for an unknown reason: the rule beside a real TCP flow is not yet measured.
