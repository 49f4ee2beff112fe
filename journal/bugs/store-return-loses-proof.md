# A return to a former receipt store gave `unknown` for a missed outcome

- **Found by** the simulator, seed 1000201001740 at `a272d4f`, one of 40,000 revert histories. The revert played no part.
- **Symptom.** A sender missed an outcome of one store, attached to a second store, and returned. The first store still had the verdict, but the outcome was `unknown`.
- **Cause.** The store's next sample was of a later, completed message. The sender had dropped that fingerprint at a restart, and the message's outcome is no proof once the store has changed.
- **Fix.** The send queue and the outbox keep the fingerprints of completed messages within 8,192 sequences after the first pending one. Messages that complete in order keep none.
- **Not chosen.** Remembering which store gave each outcome does not cover a sample whose message the second store has confirmed.
- **Wrong guess.** A bound of 65,536 took 1.7 MB of the disk behind one held message, where `AHeldMessageKeepsOnlyItsSegment…` allows 512 KiB.
- **Test.** `StoreReturnTest`. `StoreReturnBoundTest` covers a message beyond the bound, which a range in the receiver's memory still proves.
- **Limit.** Beyond the bound, a missed outcome can still be `unknown` after such a return.
