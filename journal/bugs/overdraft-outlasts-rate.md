# A sender got no usable credit for minutes after its rate had fallen

**Found by** a developer (a model) of attaches, with seed 5000966 of the fault simulator.

**Symptom.** The credit limit stayed at half of what the sender had spent, and its messages waited.

**Cause.** The accounts agreed. The sender had spent 880 kB of conditional credit when its name got a `rate_cap` of 4 kB/s, and
grants repaid that overdraft at the capped rate, in 220 s. A lower link rate did the same while another sender had a backlog.

**Fix.** The scheduler grants at once, and without a charge, what an account has spent beyond the current offer and one second of its
rate. Only spending that a window has allowed counts, so a false status gains at most one offer.

**Tests.** `OverdraftTest`.

**Cost.** A sender that was transmitting when its rate fell keeps that lead over the others.
