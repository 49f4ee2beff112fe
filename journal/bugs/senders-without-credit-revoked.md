# The receiver revoked the senders to which it had given no credit

**Found by.** An independent tester (a model) of the network layer.

**Symptom.** With default settings, 600 gateways with one 400 kB message each behind 10 Mbit/s delivered nothing in 300
s, with 93,963 revocations. Two programs under a `rate_cap` of 8,000 did the same.

**Cause.** The smallest grant is 2,400 bytes, so below 4.8 kB/s per sender some measurements of 0.5 s have neither
credit nor progress. That counted as the sender's stall, and its partial message was discarded.

**Fix.** A sender that answers, holds under 16 KiB of credit and asks for more is judged only once it has been granted
16 KiB, and only by credit from before the current measurement, since a later grant may be in flight. It loses its
reservation if under a quarter of that has arrived.

**Tests.** `NarrowLinkTest` and `SiblingTest.LowRateCapRevokesNothing`. A fifth of the simulator's random worlds now
draw a policy that outlasts the healing.

**Cost.** A hostile sender keeps its reservation for 16 KiB of credit and one more measurement.
