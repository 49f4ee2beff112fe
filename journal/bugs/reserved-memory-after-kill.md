# 64 KiB seemed to stay reserved after all senders had ended

**Found by.** A check of recorded histories under random faults, seed 920081.

**Symptom.** One receiver still had 65,536 `unconsumed_bytes` when the check ended, 25 s after the last sender had closed.

**Cause.** The check's wait was shorter than the session timeout. A gateway had been killed 48 ms after it submitted a message of 65,536 bytes.
The check stopped the receiver 29 s after that kill, before that session's timeout event. A partial message keeps its reservation until the
session ends after 30 s of silence, or until another sender waits for memory (`SilentSendersLoseTheirReservations`). The copies of an outbox
in that run were other gateways'.

**Fix.** None in the library. On real processes, the reservation of a sender that was killed during a transfer was freed after 30.1 s.
In a repeat of the seed with a longer wait, two receivers had reservations at 25 s and none at 35 s.
A check for leaks must wait for over 30 s after the last kill.
