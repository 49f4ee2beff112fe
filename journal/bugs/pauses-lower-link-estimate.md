# Pauses of a host kept lowering its link estimate

- **Found by** a developer (a model), in the runs at full size.
- **Symptom.** The link estimate of members on busy hosts fell from 1,000 MB/s to between 10 and 70, and lanes left them for being slow.
- **Cause.** Grants were withheld for each pause, and the rate also fell to a delivery rate that included the pause. Each decrease caused the next.
- **Fix.** The rate does not fall below the delivery rate between the pauses. [The decision](../link-pauses.md) has the options that failed, and what remains.
- **Test.** `PausingLinkTest`.
- **Cost.** One comparison for each packet. A pausing link that is overloaded delivers more, and also drops more.
