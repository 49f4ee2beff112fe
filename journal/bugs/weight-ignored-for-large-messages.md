# `weight` did not divide memory among large messages

- **Found by** an independent tester (a model) of the network.
- **Symptom.** Weights of 10 and 1 got 97 and 96 messages of 1 MB.
- **Cause.** A turn was 64 KiB times the weight but at least one message, and every request waited a whole round.
- **Fix.** A request that uses a part of its turn waits only that part of a round; a larger message counts as 64 KiB. With all
  weights at 1 the order is unchanged. Charging whole sizes would have changed the latency of every large message under
  contention.
- **Test.** `ShapingTest.WeightsDivideMemoryAmongLargeMessages`.
- **Cost.** Among messages above 64 KiB the weights divide their number, not their bytes.
- **Regression,** found by an independent tester (a model) of this fix. Weighted large messages starved a sender of small ones. No
  request passes one for small messages now (`WeightedLargeMessagesDoNotStarveSmallOnes`).
