# A cold start that was short of CPU repeated most of its handshakes

**Found by** a trace of the [slow cold starts](../large-fleets.md#handshakes), once the simulator charged for handshakes.

**How it showed.** 1,400 gateways with lanes started at two seeds whose CPUs take 29 ms for a handshake. The last message was confirmed after 74 s. About 2,650 handshakes were discarded after the member had answered.

**Cause.** A member did a handshake's second step before the hellos of the same address, but after those of all other addresses. Each handshake therefore passed twice through a queue of 512.
After 20 s its attachment timed out, and the gateway discarded the handshake and queued a new one. A cancelled standby session did the same.

**Fix.** A second step goes to the front of the queue if its address has no other work. A handshake that has not sent its request outlives its attachment, as an unanswered one already did.

| Build, seeds 1 and 2 | Longest wait, s | Answered handshakes that were discarded |
| --- | --- | --- |
| Before | 73.9, 74.6 | 2,658, 2,754 |
| Handshakes continue | 75.7, and one run that did not drain | 1,722, 1,857 |
| Second steps first | 50.7, 48.7 | Not counted |
| Both | 36.3, 36.6 | 11, 8 |

**Failed: a bound on the handshakes' share of the CPU.** It was meant to protect the data beside them. A lone member with 300 gateways and 0.3 cores restarted after 1 s. Its worst second had a p99 of 4,325 ms without a bound,
4,519 ms with half of the CPU, and 5,904 ms with a quarter. The gateways without a session have the oldest data, so the bound only delays them. In a group that widened under overload, a quarter
raised the p99 from 7,989 to 8,241 ms. Handshakes have their own threads, at most one for each core, so the kernel's scheduler already leaves the data a share.

**Cost.** If a name has several addresses and one of them stays full, the others get their turn after up to a minute instead of 20 s.

**Tests.** `Flood.BegunHandshakePrecedesTheHellosOfOtherSources` and `Flood.HandshakeThatWaitsForAFullServerContinuesWithAnotherRequest`.
