# A sender that acknowledged nothing got five packets per poll

**Found by.** A test of hostile senders, once a start no longer revoked its other sessions' windows.

**Symptom.** The receiver sent 20,000 packets for 4,000.

**Cause.** The outcome log's allowance returned to 4 KiB at every timeout.

**Fix.** While the oldest run is overdue, it returns to one frame.

**Tests.** `SenderLimitsTest.UnacknowledgedRejectionsStopAdmission`.

**Cost.** After four losses of the oldest run, later ones wait for it.
