# A receiver without its store kept the senders of a load balancer

- **Found by** an independent tester (a model) of the clients.
- **Symptom.** Gateways stayed at a receiver that had lost its database, although others behind the same address worked.
- **Cause.** Only senders that list alternatives were detached.
- **Fix.** The others are detached with `store_unavailable` after 5 s of errors from a shared store. A request that is merely slow
  does not count.
- **Test.** `test_receiver_without_its_store_detaches_a_sender_with_one_address`.
- **Cost.** A database outage of over 5 s now disconnects such senders, which can flag their pending messages.
