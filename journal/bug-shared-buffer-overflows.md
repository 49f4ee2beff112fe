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
  backoff](bug-handshakes-overload-narrow-link.md).
- **Open.** Of the 2,000 fresh seeds from 7,400,000, 7400072 and 7400982 still drop 20.3 and 21.1%, against 49 and 42% before, and
  the tuning seed 7301040 drops 20.7%. In the first, the backoff takes a second to start. The others overload the link for two
  seconds, with 2,400 handshakes or one burst of all senders, and drop almost nothing afterwards.
