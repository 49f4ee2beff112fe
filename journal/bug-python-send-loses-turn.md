# A large Python `send` starved while other threads computed

**Found by** an independent tester (a model) of the clients.

**Symptom.** A `send` of 4 MiB beside small ones timed out after 30 s. It needed 4.5 s. The tester saw that in one of
ten runs.

**Cause.** It took the GIL every 50 ms to check for signals, and kept its turn for only 10 ms meanwhile.

**Fix.** After its first interval, another thread repeats the call without the GIL, while the caller checks for signals.

**Tests.** `test_a_waiting_send_keeps_its_turn_while_another_thread_holds_the_gil`.

**Cost and limits.** One thread for each `send` that waits over 25 ms. Its position in the queue counts from then.
