# The first ten minutes

**Problem.** An engineer should get from the README to a secured gateway and aggregator in ten
minutes. Every build so far had run as root, on a machine that already had every package, so
nothing showed whether `packages.txt` and the docs were enough. The trial below was made by a model
that had not written the code.

## The README in a clean root

A fresh `debootstrap --variant=minbase bookworm`, plus `sudo`, `git` and `make`; a user other than
root; a fresh clone; the README's shell blocks extracted and run unchanged. The 32 cores were shared,
at a load average of about 100, and the trial ran at idle priority.

| Step | Time |
| --- | --- |
| `make package` (121 packages, 117 MB, from a nearby mirror) and installing the `.deb` | 2 min 9 s; 10.3 CPU-minutes |
| Certificates, `receive`, `send`, the file compared | 1 s |
| Compiling and running both C++ examples | 3 s |

From the CPU time, two cores should need 5 to 6 minutes; that was not measured.

| What got in the way | Change |
| --- | --- |
| `make package` built everything. The tests, the lab and the examples add about 26 CPU-minutes, which would break the ten minutes on four cores or fewer. | It builds only what is installed. The times above are after this change. |
| The commands left `pki/`, with the CA's key, untracked in the clone, where `git add -A` would take it. | Ignored by git. |
| `make test` failed 4 of 496 tests: a user other than root may select only the congestion controls in `tcp_allowed_congestion_control`, here `reno bbr`, and the TCP peers' tests need CUBIC. Root never sees this. | Those programs run in their own network namespace, as the lab does. Skipping was the other option, but it loses the tests exactly where they failed. |
| The docs said that the package creates the user `pullwire`. Without systemd it does not. | Documented; only the units need that user. |

`packages.txt` was complete for building, packaging and testing. Its `lint` and `fuzz` groups were not
tried in the clean root.

## Porting a TCP program

The program sent length-prefixed, numbered batches, with an ack after `fdatasync`, a reconnect loop,
a file with the next number and a duplicate filter. The port followed `docs/migrating-from-tcp.md`
and was built against the `.deb`. Each version sent 2,000 batches while both ends were killed with
SIGKILL four times. Both ledgers had each batch once and in order, and the port recorded 2,000
`delivered` outcomes.

The port compiled at the first attempt, but only because the examples and headers were open beside
the page. The page did not say how to load credentials, that `send` takes a span of bytes, that
`ReceiptStore::in_directory` returns a `Result` while `Outbox::in_directory` does not, or that the
destructor does not drain. It now does.

## Docs against the code

A script checked every relative link and anchor, and that each identifier, option and path in the
docs occurs in the code. It cannot find what the docs omit: reading the frames beside
`docs/contributors/wire-protocol.md` found a window field, the output delay, that the page lacked, and without
which a second implementation would misread every later field.
