# A revert that no packet number showed stopped a connection for ever

- **Found by** the simulator, seed 1000091008800 at `1f4124a`. Three more cases came from asking what else a receiver discards once the sender has acknowledged it.
- **Symptom.** A reverted sender's pending message got no outcome, although the session was alive.
- **Cause.** The restore of the store only made the receiver detach the connection. The sender takes a detach as final once it has every outcome before it. Its discarded run had acknowledged
  those, so the receiver no longer had them. Only an attached connection checked for that. A burst had carried the sender's packet numbers past the discarded run's, so no ack showed the revert.
- **The same kind.** The first two stalled in directed tests, and the third was found by reading.
  - The discarded run had acknowledged the detach too. The receiver ignored the statuses for that connection.
  - The discarded run had sent more statuses, on another path. The receiver ignored the reverted run's until their numbers had caught up.
  - The discarded run had acknowledged outcomes after a gap. The old check compared only the index before the gap.
- **Fix.** The status with the highest number proves a revert if it lacks an outcome that the log has discarded, or names a connection that the sender has detached. The receiver then sets the
  window flag, so that the sender also flags its pending messages. An outdated status that arrives late makes the receiver repeat the acks of all paths, which show the revert to the sender.
- **Wrong guess.** The first version still stalled: the flag and the acks left on the reply path that the discarded run had chosen, which was down. Both now take the path of the packet.
- **Test.** `HiddenRevertTest`. The proof did not fire in 2,100 seeds without a revert.
