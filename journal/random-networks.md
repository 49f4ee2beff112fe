# Judging congestion control on random networks

## Problem

Every controller had been tuned on the scenarios in `scenarios/`, and each was good there. A brownout
stalled a connection for 25 s and a narrow link collapsed, and nobody had known, because nobody had
written those files. Single scenarios cannot show how often the defaults fail.

## Design

`pullwire-lab networks` draws a scenario *document*, so that a failure is a file which `simulate` and
`run` take, and shrinking is a walk over that document. [docs/contributors/networks.md](../docs/contributors/networks.md) has
the ranges and limits.

- **The load follows from the network.** Drawing both and rejecting what does not fit would keep
  mostly idle networks. The generator computes the highest load that fits and takes 20 to 99% of it.
- **A bound on packets** keeps a network at about 0.6 s of CPU. Its price: the steady load fills only
  links up to about 80 Mbit/s, and faster ones are tested by bursts and cross traffic alone.
- **The ideal serves the ingress in arrival order.** A fair ideal would be later for most messages
  and earlier for few, and p99 is about the end of a burst under both. I did not build both.
- **A path that loses over 5% counts as cut.** The ideal has no loss, so it would otherwise
  stripe over a path that no transport can use.
- **A round trip includes jitter, one serialization and 1 ms for the hosts.** Six propagation
  delays of 0.2 ms are less than one iteration of the simulated threads.
- **A process per network,** so that a crash or an endless storm fails one seed. One collapsed network
  of the baseline used its whole CPU limit of 120 s.

## Counts, simulated

Seeds 1 to 300, on which I also looked for causes. A network can fail several criteria.

| Code | Failed | Collapse | Latency | Wire bytes | Drops | Recovery | Packets | Fairness |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Release 0.1.0 | 88 | 18 | 30 | 31 | 59 | 14 | 19 | 3 |
| With the link controller, the failover rules and the new uplink model | 54 | 1 | 21 | 9 | 27 | 8 | 6 | 4 |

The second row is from two commits a few minutes apart. Both rows leave out seed 262, which showed a
mistake of the judge: an eighth of a small shared buffer is below the 4,096 bytes that a receiver
accepts, so no receiver started and I counted a collapse. The lab now raises the share to that minimum.

On fresh seeds, 632 of 3,600 failed with 11 collapses at commit 8b74e5e (seeds from 100000), and 428 of 2,600
with 12 collapses at 6b91b36 (seeds from 200000). Nine of the first 11 collapses had several receivers on one
narrow link. I did not run the release on these seeds.

## What the failures taught

- The largest kind had no fault and no burst: a fast uplink sends one 100 KB message at 200 Mbit/s into
  a 30 Mbit/s ingress with a 5 ms buffer. Credit bounds bytes, not their rate. The window frame now has
  `max_rate` and `max_burst`. Where the receiver is not told its rate and has few senders, this kind remains.
- The second kind is a slow uplink whose rate is still the guess of 100 Mbit/s; see
  [uplink-controller.md](uplink-controller.md).
- I had expected the 20 ms minimum timeout to fail every lossy LAN. It failed one network of 300.
