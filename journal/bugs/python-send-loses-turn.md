# A large Python `send` starved while other threads computed

**Found by** an independent tester (a model) of the clients.

**Symptom.** A `send` of 4 MiB beside small ones timed out after 30 s. It needed 4.5 s. The tester saw that in one of
ten runs.

**Cause.** It took the GIL every 50 ms to check for signals, and kept its turn for only 10 ms meanwhile.

**Fix.** Between two intervals of one call, the turn is kept for 500 ms. Waiting on another thread was tried and undone: a loop that
repeats `send` after its timeout then lost its turn.

**Tests.** `test_a_waiting_send_keeps_its_turn_while_another_thread_holds_the_gil`.

**Cost and limits.** After Ctrl-C, other threads' sends on that connection can wait that long.
