# A stopped sender's backup heard `unknown` for settled messages

- **Found by** the simulator, seed 1000091000645 at `1f4124a`. The revert in that seed was another sender's, and played no part.
- **Symptom.** A restored outbox got `unknown` for a message whose verdict the store still had, although the backup lacked no message of that stream.
- **Cause.** A chain of over 64 fingerprints dropped its completed runs, and counted the entries of pending messages toward that size. So a few dozen gaps between settled messages removed the proof of
  everything before the first gap, also of the run that the next message would have continued.
- **Fix.** A row drops only runs whose verdicts it has trimmed too. A durable store writes them to a page, which an attach reads if it has an unconfirmed sequence there. A missing page leaves an
  entry without a value, since the next run would otherwise prove its messages. The chains in a receiver's memory count only completed entries.
- **Not chosen.** Joining the completed runs needs the sender's word that none of their outcomes was `unknown`; a mistake there gives a false `delivered`. A larger bound only moves the failure.
- **Test.** `TrimmedFingerprintTest`, and `MissingPartOfATrimmedChainHasNoProof`.
- **Cost.** A row keeps up to one run for each of its 128 kept cancellations and losses. A stream without those has one completed run, and writes no page.
