# Several receivers kept overflowing a shallow buffer that they shared

- **Found by** a developer (a model), in random simulated networks.
- **Symptom.** 25 to 50% of the packets were dropped for as long as the load lasted, on a link that the load did not fill.
- **Cause.** Each receiver paced a sender at most of the link's rate, and had too few senders at a time to see the link busy. So
  it took the drops for random loss. Each message ended before its sender had adapted, and on short paths the losses caused as
  many probes as there were data packets.
- **Fix.** `PacingBackoff`: while four senders lose over 15% in consecutive intervals, the pacing rate and burst of each lossy or
  new session fall, to 1/32 at most, and its control interval rises towards 100 ms. If the loss does not fall, it counts as
  random. A threshold of 10% also fired on senders that overflow their own uplinks. A backoff of all sessions let those delay
  healthy senders. A wait of 0.5 to 1 s before the first step left seed 7301174 collapsed.
- **Test.** `SharedLinkTest` and `PacingBackoffTest`. Seeds 201912 and 202197 drop 11 and 16%, against 26 and 28%.
- **Cost.** Their p99 rose from 1.8 and 1.5 s to 3.3 and 2.4 s. Of the 2,000 seeds from 7,300,000, which were used for tuning, p99
  rose by over a quarter in 16 and fell by over a fifth in 11, together with [the handshakes'
  backoff](handshakes-overload-narrow-link.md).
- **Undone.** Three senders with seven receivers each drop 28% for as long as their load lasts (seed 7510909). Backing off when all of two or three
  sessions lose that much gave 9%. But an independent tester (a model) of that change showed that two senders with 17 to 20% of random loss then
  fell to a tenth of their rate for 15 s or more, which is the likelier case.
- **Regression,** found by the same tester. Four senders with 14 to 16% of random loss stayed at a tenth of their rate: each lighter interval restarted the
  count after which loss is taken for random. During a backoff, only a loss below half the threshold restarts it now (`RandomLossNearTheThresholdIsTolerated`).
- **Later.** [A second fix](pacing-backoff-ended-during-overflow.md) changed the steps, the lowest factor and the test for random loss.
- **Open.** About one network in 2,000 still drops over 20%. The others that were read recover within eight seconds, from one burst of all senders or from 2,400
  handshakes on 10 Mbit/s, which alone need the link for about five seconds. Among the 44 lossiest of 14,000 seeds, 9 collapsed. These attempts were not kept:

  | Attempt | Collapses | Cost |
  | --- | --- | --- |
  | An idle session has no burst of probes | 8 | None seen |
  | Handshake fragments back off twice as far | 9 | p99 up 14% |
  | A loss of 30% backs off in its first interval | 8 | Within the noise |
  | Two lossy senders suffice among any number | 6 | p99 up by a quarter in 7 |
  | The first, third and fourth together | 6 | One new collapse, at 32% |
