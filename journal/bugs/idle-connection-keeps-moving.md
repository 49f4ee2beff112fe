# An idle group connection kept moving between members

**Found by** a developer (a model), in the simulator.

**Symptom.** On a TCP path that stalls, connections without messages failed over again and again.

**Cause.** Each member has its own TCP connection, so one can stall while another answers, which is the evidence for a failover. The backoff
of repeated failovers applied only with an incomplete message. Counting only packets on usable paths made it worse, and was undone.

**Fix.** After a failover, a connection without messages stays for 15 s. A new message ends that wait. With three idle connections
and 40% loss, 300 s have 10 disconnections instead of 22; a member that stays silent is still left.

**Test.** `IdleGroupTest`.

**Cost.** The first message after two failures within 15 s waits for an attach.
