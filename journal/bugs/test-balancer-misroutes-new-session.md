# A test's load balancer sent a new session to the old receiver

- **Found by** CI, in which `test_sender_with_one_address_leaves_a_receiver_without_its_store` failed once. The log had no traceback.
- **Symptom.** The test expects one `disconnected` event, and got a second one: "the receiver no longer knows the session".
  A delay of 6 ms before each `select` of the balancer shows this in 18 of 20 runs. Random delays in all threads showed it in 14 of
  400 runs, and no other failure. Load alone showed nothing in 3,000 runs, and in 900 with ASan, the build in which CI had failed.
  That CI's failure was this one is therefore an inference.
- **Cause.** The test. Its balancer sent all session packets to the first receiver until the test had read the first event, and
  the test reads events only when the balancer's socket is empty. If each reply arrived before the next `select`, the sender
  completed its handshake with the second receiver within that loop. The balancer then sent the new session's packets to the
  first receiver, which rightly answered with a reset.
- **Fix.** The balancer routes by session id, as a real one does, and keeps a session at the receiver that had the handshakes
  when the session began. All assertions are unchanged. `make test` now ends with the last output of each failed test.
- **Same mistake.** No other test changes a relay's route after an event. One in `test_backlog_statistics.py` unpacked one
  `store_mismatch` event, although each refused attach gives one. It now checks all of them.
- **Test.** The same one. With the delay it passes 20 of 20 runs.
