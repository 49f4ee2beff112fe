# What CI costs

**Problem.** `.ci/run` had been written step by step and never run as a whole. It should take under
15 minutes on 32 idle cores, and the tests should pass on 2.

The first whole run, from a fresh clone, passed in 973 s and 170 CPU-minutes. It ran at idle priority
on 32 cores with a load average of 100 to 300, with a partly warm ccache and the mold linker, so it is
neither the idle time nor the cold time.

| Step | Seconds |
| --- | --- |
| `make test` | 156 |
| `make lint` | 353 |
| ASan and UBSan | 245 |
| TSan | 124 |
| Fuzzers | 42 |
| Package and its tests | 53 |

Pinned to two shared cores, the release build's 496 tests passed in 170 s.

clang-tidy takes about 80 CPU-minutes, or 14 s per file. Its profile has no dominant check, so
removing one gains little. Checking only changed files would miss what a changed header breaks
elsewhere. It was left as it is.

The hostile-sender tests are the slowest C++ tests under ASan. One of the nine compared the idle sender
with itself, could not fail, and was removed.
