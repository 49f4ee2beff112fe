# Handshakes keep a narrow link overloaded

**Found by** a developer (a model), in random simulated networks.

**Symptom.** Several receivers share a narrow link, and over 20% of all packets are dropped while their senders connect.

**Cause,** in part: a handshake whose fragments are dropped sends them again every 300 ms, on every route.

**Two attempts failed, and were undone.**

| Attempt | What it broke |
| --- | --- |
| The timeout doubles up to 5 s, and the other routes take turns at a fragment | An independent tester (a model) of this change found that a wait for `authorize` counted as a loss, which delayed a failover from 2 to 12 s, and that a working route could wait 20 s for its turn. |
| Only the fragments back off, and the timeouts in between send headers | A receiver answers a header with a retry. That first passed for a full receiver, and then for progress, so TCP never joined where UDP passes only small packets. |

The second took the drops of `pullwire-lab networks` on the seeds 201912, 202197 and 202341 only from 25, 30 and 29% to 25, 27 and 18%.
The first two seeds had [another cause](shared-buffer-overflows.md).

**Fix.** From the second timeout in a row, unacknowledged fragments go to one answered UDP route at a time, up to about 1.8 s apart.
The timer keeps its pace, TCP routes are exempt, and an answered route gets no bare header until the receiver has state. A handshake that follows
"stopped answering" starts with headers. Seed 202341 drops 13%.

**Cost.** A fragment that is lost three times in a row delays its handshake by 0.3 to 2.7 s for each further try.

**Tests.** `SharedLinkTest` on seed 202341. `TcpPathTest.UndersizedRoutesDoNotTakeEveryRetransmissionOfAHandshake` guards the turns, and
`Carriage.WaitForTheReplyDoesNotDelayTheDetectionOfSilence` guards against the first attempt's fault.
