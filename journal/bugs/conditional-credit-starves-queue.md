# Conditional credit kept a queued sender from every grant

**Found by:** the fault simulator, seed 31086153.

**Symptom:** A sender with 138 kB to send got no link credit for 60 s, while another one, which ignored its admission window, used the whole link of 11 Mbit/s.

**Cause:** Conditional credit is reserved in the arrival calendar without passing the fair queue. The second sender never had to wait, so it kept its offer, and its
reservations left no room for the queue's head. Only a backlog of eight detection times withdrew the offers. A standing queue had raised the round trip to 0.6 s,
so that was 2.4 s of the link, and the waiting sender had 60 ms.

**Fix:** A queue that has not been served for 1 s also withdraws conditional credit. Both senders then take turns in the queue.

**Test:** `BudgetTest.ConditionalCreditDoesNotStarveAQueuedSender`, and the seed.

**Cost:** After such a second, messages above the standing credit wait for grants for at least three round trips.
