# A path with a round trip above 4 s never connected

- **Found by** an independent tester (a model) of the network.
- **Symptom.** Only `connect_failed`, on a lossless path of 4.6 s.
- **Cause.** The source port was replaced every 4 s and the handshake every 5 s, each before its answer arrived.
- **Fix.** A late answer raises both timeouts. One replaced socket stays open for 12 s, and an answer to it restores that port. An
  answer to an expired handshake sets the timeout to 1.5 times its delay. Longer fixed timeouts would have delayed every failover.
- **Test.** `test_long_round_trip_connects`, and `LongRoundTripTest` up to 8 s.
- **Cost.** One more socket per silent address. A receiver still discards a handshake after 10 s without progress, and a TCP
  connection that is not authenticated in 10 s; those bound the round trip, and the sender reports `connect_failed`.
- **Regression,** found by an independent tester (a model) of this fix. The late answers of a paused receiver raised the timeout
  for good, and delayed a later failover by 10 s. The timeout now follows the echoed send time, and expires
  (`LateAnswersAfterAPauseDoNotDelayALaterFailover`). A port that has had a reply is kept (`SourcePortTest`).
- **Still open.** A reviewer (a model) noted that the two 10 s timeouts break the promise of progress
  (`VeryLongRoundTripNeverConnects`, over UDP). They bound how long an unauthenticated peer keeps a handshake or a descriptor, and
  longer constants would only move the threshold. Timeouts that follow a measured round trip are untried.
