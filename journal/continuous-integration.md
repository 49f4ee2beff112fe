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

## The linters beside the other steps

A later cold run took 893 s. The test steps leave most CPUs idle behind their slowest cases, so
`.ci/run` now starts `make lint` at the lowest priority at once and collects it last. Running the three
builds' tests at the same time as well would have loaded the tests that use real time, and was not
tried. Each isolation test was split by session count, which halves the slowest test.

## Looking for flaky tests

The 208 tests of the programs that use sockets, threads or processes ran in a loop on 8-core machines,
in release, ASan and TSan: once with 48 tests at a time, and once as four runs of 4 tests on 2 cores
each.

| Failure | Cause | Fix |
| --- | --- | --- |
| `ChunkSchedulerTest`, two cases | See `peers.md`. | The peer; the test server. |
| `audit.test_faults` under TSan: two programs aborted without output | Both had just been sent SIGUSR1. TSan's `signal` omits `SA_RESTART`, and the only silent abort is a failed write to the journal pipe. Inferred, not reproduced. | `sigaction`. |
| Three `RestartTest` cases: a first hand-over was flagged | The sender dates the receiver's start from the attach reply. A late reply makes a message seem older than the receiver, and such a message is flagged, as documented. | The fixture waits for the connection. |
| `python.test_process` under UBSan | A daemon thread's wait ended during interpreter finalization, and Python unwound it through pybind11. That also released Python objects without the GIL. | The binding blocks such a thread. The test now forces the case. |
| `RelayTest.MtuBlackHoleIsDetected` under TSan: the MTU never reached 1,500 | The search ignored the ack of any probe but its latest, so a pause of a few probe timeouts left a smaller MTU for 120 s. Found by reading, and reproduced in a unit test. | The library accepts a late ack. |
| `RelayTest.EitherPathCarriesEverything` under TSan: first hand-overs were flagged | A sender with two addresses that is not heard for 400 ms is flagged, as documented. | That test and one standby test no longer assert an unflagged hand-over; they still assert each tag once and in order. |
| `OptionsTest.PortIsExclusiveUntilClose`, once: the port could not be bound again | Probably a concurrent test had been given that ephemeral port; not confirmed. | It and `RestartTest` use a fixed port on a loopback address derived from the process id. |

## A shorter cycle

At `639a5f2`, a cold release build took 63 CPU-minutes, its tests 24, and clang-tidy about 150.

| Change | What it gains by itself |
| --- | --- |
| ccache in the presets | At first no test object was shared between checkouts, because each was compiled with the checkout's path. With that path in one object, a second checkout built in under a minute. Over 45 minutes of changes in nine checkouts, 69% of 22,000 compilations were hits. |
| `make test-fast` | It builds 11 suites, and runs about 1,450 of the 2,700 tests, without PostgreSQL, Python or namespaces. |
| One test for each Python case | The longest test had been a module of 57 s. A regular expression for `def test_` had served two suites; it would miss inherited and `async` cases, so `unittest` now lists them when CTest starts. That costs 1 to 2 s for each run of CTest. |
| No single-threaded suites under ThreadSanitizer | About 1,100 fewer tests to build and run there. `strace` showed that the nine C++ suites start no thread. |
| `make lint-changed` | clang-tidy runs on the sources whose dependency lists have a changed file. That answers the objection above about headers. CI still checks every source. |
