# A reverted sender repeated a message under a new id

**Found by** the revert histories of the simulator, in 2 of 10,000.

**Symptom.** A message was handed over, and the store lost that ownership without a receipt. Another history's message then had its id in the store, so the sender moved it to a new stream. The repeat was flagged.

**Cause.** The fingerprints show that the store lacks the message, and the sender took that for proof that no receiver had had it.

**Fix.** At a detach, the sender notes the last pending message that the receiver has acked. If the next owner follows an attach that this sender did not make, no message up to that one moves. They end as `unknown`.
Counting every transmitted message was not built: after an ordinary revert, the first new messages go into a session that no longer exists, and would never be delivered.

**What remains.** A sender that has restarted, a copy from before the transmission, and one whose ack was lost have no such record. Each is in the state of a sender whose message never arrived.
The oracle therefore keeps its exemption.

**Cost.** One pass over the pending messages at a detach.

**Test.** `DetachedRevertTest.AckedMessageKeepsItsIdWhenARestoreBringsAnotherHistory`.
