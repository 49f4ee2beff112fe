# New sessions exceeded `rate_cap`

- **Found by** an independent tester (a model) of the network.
- **Symptom.** One `pullwire send` per file ran at 120 times the cap.
- **Cause.** Each session got its first window whatever the cap, and started with no record of earlier grants.
- **Fix.** A session of a capped name has no first window, and its first grant waits until the cap has covered all earlier credit
  of the name.
- **Test.** `ShapingTest.RateCapHoldsAcrossSessions`.
- **Cost.** One round trip for the first message of a capped session.
