# AF_XDP: measured, and not adopted

**Problem.** The socket path stops short of 0.6 of TCP's CPU per message, and `recvmmsg` is its largest
single cost, about 22%. Nearly all of that is cache misses on socket buffers that another CPU filled.

**Experiment.** A throw-away program on a veth pair between two private namespaces, on the Zen 5
development machine with Linux 7.3. One thread sends 140,000 packets/s of 1,452 bytes, which is one I/O
thread's share of the peak. Another CPU drains them every 500 µs and reads every byte once. The socket
has the receiver's options (`UDP_GRO`, timestamps, 16 buffers per call). The AF_XDP socket is in copy
mode, the only one that veth has, behind a six-instruction redirect program. No packet was lost.
Three runs each, in ns per packet:

| Packets per send | Receive path | Receiving thread | Sending thread, with all softirq work |
| --- | --- | --- | --- |
| 1 | `recvmmsg` | 1,732, 1,788, 1,766 | 7,025, 6,860, 7,365 |
| 1 | AF_XDP | 545, 525, 492 | 6,438, 12,044, 9,481 |
| 2, as at peak | `recvmmsg` | 1,082, 1,047, 1,188 | 5,167, 4,599, 4,206 |
| 2, as at peak | AF_XDP | 516, 547, 559 | 8,623, 5,508, 5,814 |

**Decision: no.** With the coalescing that the peak has, the process saves about 560 ns per packet. That
is 8 µs of about 75 per message on that machine, or 11%, and would not reach the target. Much of it is
only moved: the copy into the ring happens in softirq, and the other side's cost rose by more than
the saving in all three runs, though that column also includes the segmentation that XDP forces on veth.

Against that stand `CAP_NET_RAW` and `CAP_BPF`, an XDP program on the operator's interface, a socket per
hardware queue where steering is now by session, IP and UDP handling in the library, no netfilter, and
no kernel timestamps, which the delay estimates use. Zero-copy mode on a real NIC could change the
balance. There was none to measure.
