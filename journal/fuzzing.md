# Fuzzing the state machines through a real peer

**Problem.** Random bytes rarely form a packet that passes the credit and sequence checks, so a
fuzzer that feeds a core directly stays near its parser.

**Choice.** A real sender and a real receiver talk, and the input rewrites one direction after
authentication. It replaces the n-th varint with a nearby value or one near a power of two, instead
of encoding frames. That needs no knowledge of the frames: repair frames were added after the
harness and needed no change to it. The handshake target works the same way. The store target writes
frames with valid checksums, as a checksum would otherwise stop every mutation.

**Results.** One hour of wall time each, with ASan and UBSan, at idle priority on a machine whose
load was mostly above 70, so each got much less than a core. No target found a bug.

| Target | Executions | Edges |
| --- | --- | --- |
| frames | 62,539,496 | 518 |
| attach | 51,979,012 | 323 |
| scenario | 1,483,884 | 1,400 |
| store | 1,342,513 | 2,272 |
| handshake | 323,664 | 2,296 |
| sender | 118,023 | 7,116 |
| receiver | 109,885 | 7,438 |

The core kept changing during that hour, so `sender` and `receiver` ran for another 330 s on the
later code with the same corpora (18,342 and 16,204 executions), and `file_part` for 330 s
(7,375,493). The two state machines were still gaining coverage, and deserve a longer run.

**Can they fail?** Three checks were removed one at a time and the corpora replayed. Without the
comparison of a frame's message size, `receiver` aborted on an index out of range. Without the bound
on an acknowledged outcome index, and without the bound on an outcome's range, `receiver` and
`sender` looped for minutes of CPU, which `run.sh` reports after 30 s.

**What they missed.** Every resource exhaustion in hostile-senders.md. Those take thousands of
packets and break no invariant; reading the code and scripting the abuse found them.

**Later runs**, on `0d9684a`, found nothing either: `receiver` on three cores and `sender` on two for about 11
minutes (90,000 and 73,000 executions), and `file_part` for that time on one core and then for 340 s on eight,
which brings it to about an hour of CPU (90 million executions in these two runs).
