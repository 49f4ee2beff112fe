# Stalls after the world has healed

## Problem

Nine of 100,000 seeds went 32 to 60 s without an outcome. A seed replays only on its own commit, so I made
`faults` print every stall of 20 s or more, and read those of 46,000 new seeds, and the longest of
340,000 more. I expected the uplink
model, which had caused the earlier ones. It caused none.

| Cause | Seeds | Stall before / after | Fix |
| --- | --- | --- | --- |
| The simulator. A link fixes a packet's departure when it arrives, so 4 MiB queued at a degraded rate still took up to a minute after healing. | 10162, 12451, 14611 | 21-51 s / 0.5-3.8 s | The stall is counted from when that queue has drained. |
| A dead session kept its *name's* share of memory until its 30 s timeout. Its sibling made no request, so the budget never looked exhausted. | 138, 180, 2058 | 29-30 s / 0.3 s (138) | A stalled session is revoked whenever its name has another. |
| A paused sender kept the slow pool in the same way. | 4097, 18420 | 27-30 s / 0.4-3.9 s | It is revoked when the pool has a waiter. |
| A grant under a cap of 1,000 B/s put the next one 25 s ahead, and lifting the cap did not move it. | 36424 | 24 s / 2.3 s | The pacer rescales that time. |
| A trimmed status was repeated at once and trimmed again. One sender 0.7 ms away kept a 6 Mbit/s ingress full with 8,000 polls a second. | 37924 | no end / 0.4 s | Hints for packets without data are ignored. |
| A paused sender's progress was checked every eight round trips, and it had last reported 4 s. | 126836 | 30 s / at most 12.5 s | That interval is capped. |
| After a lost packet, each poll brought the oldest outcomes, which counted as progress. Hundreds of rejections then came at one packet per 600 ms. | 334290 | 34 s / not replayed | The log is also sent again when nothing new was sent for a timeout. |
| A second receiver behind `addresses` answered path probes with reset hints: 996 reconnects. | 9126 | 22 s / 2.8 s | A hint counts only from an address that has served the session, or once all paths are silent. |
| An uplink queue of one packet always dropped the handshake to the second address. | 608 | no end / 15.5 s | The routes take turns to be first. |

The last two need the new worlds with a hidden standby. My first fix for the hints had no exception for
a silent session, and turned a failover behind `addresses` from under a second into 15 s.

Three of my directed tests passed without their fix, which only the planted bugs showed: the dead sender
did not hold the pool yet, conditional credit carried a short message past the cap, and the flooded path
timed out before the storm began. The last became a unit test.

## Left alone

- A path of 600 ms with 10% loss and a one-packet buffer took 41 s to its first outcome (313547). I
  did not look into it.
- After delays of seconds, a path's timeout can be 8 s, and three of them precede a failover (15802 and
  35949, 26 s; 408380, 36 s). The first probes after a timeout have since become faster.
- A sender without standbys waits 15 s for a paused receiver, by design (20890).

## Result

Seeds 1 to 100,000 at commit a95cfef: no failure, and five stalls of 20 s or more, the longest 30.4 s. That
one (15849) is on a path of 600 ms with 10% loss and a one-packet buffer; I did not read the other four.
These seeds include 40,000 that the fixes were made on, and three wider runs found 11, 1 and 1 failures
in 180,000, about 160,000 and 100,000 seeds, so another range may well find more.

## After the redesign

Of 180,000 new seeds at 3d62e82, two waited 60 s and ten more over 20 s.

| Cause | Seed | Fix |
| --- | --- | --- |
| A livelock. The echo of a revocation took a fast backup path and reopened the window. Frames from before it then arrived on a slow path, and revoked again. | 245920 | After a trim, the window stays closed until one more message is admitted. |
| The first burst lost hundreds of packets, which outnumbered those of the next 30 rounds. The loss stayed "excessive", so random loss counted as overflow, and the window stayed at four packets. | 228278, 266806 | Recent loss is forgotten after a recovery round. |
| A rate guess ten times too high, with a buffer of one packet: too few packets passed for a heavy verdict. | 349685 | A bulk sender halves an unmeasured rate while its loss is excessive. |
| One path kept a delay of seconds from a suspend, and a failover waited for its third timeout. | 277322, 396640 | After 4 s without an answer, one timeout suffices if another path is in an outage. |
| A standby behind a second address sends resets all the time, so two timeouts on the only good path ended the session. | 228278 | A path without its own reset needs three. This has no directed test. |
| Admission compared one connection's progress with its session's credit, and revoked connections that shared it. | by reading | It compares the session's totals. |

The uplink causes are rare, so I drew 3,000 worlds with mostly 600 ms, 10% loss, 1 to 20 Mbit/s and 256 KiB messages:

| Simulated | Waits of 16 to 32 s | Longer |
| --- | --- | --- |
| Before | 73 | 15 |
| Forgetting the overflow | 19 | 4 |
| That, and the minimum window counts as backed off; removed | 16 | 5 |
| The fixes of the table | 20 | 3 |

Halving the guess gains nothing there. It did on a path without loss in `LongPathTest`, which after later changes to the
transport passes without it too. `LowersItsGuessBehindABufferOfOnePacket` checks the estimate, which stays 12 to 25 times too high without
the halving; a bulk flow's throughput is no lower for that. The slow run that I read
afterwards is no stall: with a buffer below one packet and 10% loss, 256 KiB moves at a steady 5 KB/s.

## A later search for long waits

About 13,000 fresh seeds of the fault simulator, at several commits, had eight waits of over 20 s after healing. The earlier seeds do not replay on later commits.

| Seeds | Cause |
| --- | --- |
| 22001075 | Fixed: [every grant expired before it arrived](bugs/slow-path-expires-grants.md). |
| 24003055 | Fixed: [padding displaced a long reply](bugs/small-return-mtu.md). |
| 24002545, 24005034 | A `rate_cap` is divided among a name's sessions. The traces show a third of the cap, probably because a killed sender's session counts until its timeout of 30 s. In the second, that transfer held a budget of one largest message. |
| 22000851 | A capped transfer that progressed steadily at a sixth of its cap, probably for the same reason. |
| 24000592, 24005436, 25003953 | Not traced. The first two have a lasting cap. |

None showed the 50 s of `limiter=uplink` on lossless paths. The failover of 10 s in the audit, and the delays under stolen CPU time, were not run again.

## A search of 97,000 seeds

102 seeds from 31000000 on waited over 20 s. All but three had a lasting `rate_cap`, under which a largest message takes 8 s.
The causes after the first row come from each wait's counts of packets and limiters; the first seed of each row was also read.

| Seeds | Cause |
| --- | --- |
| 85 seeds | Fixed: [the sessions of killed senders shared the cap](bugs/dead-sessions-share-rate-cap.md). |
| 31007925, 31085707, 31024137, 31032253, 31035091 | A fifth or more of the capped sender's data is lost. In the first two, each grant leaves as a burst, and a buffer of one packet passes only its first packet, so the rate estimate never falls (`CappedSenderOverflowsBufferOfOnePacket`). No fix was tried. |
| 31096234, 31097965, 31041878, 31050977, 31038717, 31027553 | The data arrives at about the cap. In the first, the application releases a message six times, and each retry transmits it again after an eviction. |
| 31031850, 31074971, 31085200 | The sender waits for memory or for the application, while other senders' data arrives. |
| 31004325 | 256 KiB move steadily at 14 kB/s, on a path of 600 ms with a buffer below one packet. |
| 31086153 | Fixed: [no grant for 60 s](bugs/conditional-credit-starves-queue.md) beside a patched sender that fills the shared link. |
| 31075926 | Not traced. A capped message starts three times while its session has no usable path for long periods. |
