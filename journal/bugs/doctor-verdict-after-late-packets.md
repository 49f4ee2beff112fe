# `doctor` failed a path over which TCP carries the data

**Found by** continuous integration: `test_doctor_names_the_transport` failed once, after a handshake of 1.2 s.

**Symptom.** UDP passes only small packets and TCP works, yet `doctor` exits with 1. Load alone did not repeat it in 80
runs. With a receiver that is stopped for up to 300 ms again and again, 6 of 60 runs of `6d4566f` were wrong: one had
`no full-size packet was acknowledged` as in that failure, four `the session ended at once`, and one `TCP has stopped
answering`.

**Cause.** A session begins on the route of the handshake's last progress, which can be UDP although its large fragments
took TCP. Only a session that began on TCP doubted its UDP paths; others learn from lost data, and a diagnostic session
has none, so it never tried TCP. An earlier attempt covered every path but the first, which is made elsewhere. Second,
`doctor` judged one snapshot at a fixed time, in which a late ack can have made a path unusable or ended the session.

**Fix.** Every UDP path of a diagnostic session must pass a packet of the base size, or TCP joins it. `doctor` waits
until a path carries data and each path that has answered is usable, for at most 10 s more. In the same experiment 59 of
60 runs were right; the other had no handshake within its 3 s.

**Test.** `test_doctor_tries_tcp_after_a_handshake_that_ended_on_udp` forces that order with a firewall rule.
`test_doctor_waits_for_a_path_that_answers_after_its_timeout` opens TCP only after the time of the former snapshot.

**Cost.** A path that carries no data is reported after 13 s instead of 3.
