# Packet protection: ipsec-mb, and key updates without a round trip

**Problem.** At peak an aggregator opens about 700,000 packets/s, so each 100 ns per packet is
0.07 core. An idle connection may take 32 KiB in all.

Figures: `pullwire-microbenchmarks --benchmark_filter=seal_and_open`, ns for one seal plus one open,
on a 32-core virtual machine that was busy with other work (load 10 to 40), hence the ranges.

| 1,472 bytes | 1 session | 600 sessions | 10,000 sessions |
| --- | --- | --- | --- |
| ipsec-mb 1.3 | 375 | 223 to 445 | 595 to 1,695 |
| OpenSSL 3.0 EVP | 2,388 | 2,792 to 4,303 | 5,249 |

OpenSSL would cost about one more core at peak, so ipsec-mb is the default on x86-64. The protector
is a template over the cipher, which keeps the expanded key inside the key object. A session's keys
and peer identity take 3.4 KB.

**Tried: prefetching the expanded key** (its 16 cache lines, before each call), on the guess that
the library misses them one after the other with 10,000 sessions. Alternating runs, 1,472 bytes:
795, 595, 804 ns without and 976, 581, 739 with; at 64 bytes and 600 sessions 89, 92, 85 without and
145, 112, 93 with. No gain, and small packets pay for lines that they do not use. Removed.

**Found, not fixed: ipsec-mb contends between threads.** Four threads that share nothing of ours
took 655 to 903 ns each, against 305 to 445 for one. The disassembly shows why: Debian builds the
library with parameter checks, and every GCM call begins by storing 0 to one global error variable.
That cache line moves between cores, at 150 to 300 ns per call when four threads do nothing else.
No entry point avoids the store; it takes a build of ipsec-mb with `SAFE_PARAM=n`. It is still
three times faster than OpenSSL with four threads (2,539 ns). Fewer, busier I/O threads that
process in batches suffer less.

**Key update.** QUIC has one phase bit, so an update must be acknowledged before the next, which
ties the cipher to loss recovery. With four bits each direction simply advances after 2^23 packets,
and the peer keeps three generations. A peer could miss a generation only by losing 8 million
consecutive packets, and no session survives that. Accepting phases further ahead was rejected: a
forged packet could then force several key derivations. The next key is derived once, at the first
packet that claims it, and is adopted only if that packet is authentic.

**No header protection.** Session and packet numbers are visible. Hiding them costs one more AES
block per packet, and the steering byte must be readable by the kernel anyway.
