# A backup brings back a message that a crash had lost

- **Found by** the simulator, seeds 13018723 and 13038911. It is open.
- **Symptom.** Message m is first handed over, flagged, after the later message n.
- **Cause.** A backup had the unsynced write of m, and a power loss then discarded it. The next start lacked m, and delivered n. Then the backup was restored.
- **Why no fix exists.** The start that sends n has the same disk as one before which m was never submitted, so n cannot wait. The restored backup has the same disk, and meets the same
  store, as in this execution: m is synced and reported as stored, the backup is taken, an older backup is restored and delivers n, and the newer one returns. There P5 and P8
  require that m arrives. So the order yields to the promise against loss. The backup gets `outbox_behind` in both.
- **Test.** `KnownAttachIssue.RestoredUnstoredMessageArrivesLate`.
